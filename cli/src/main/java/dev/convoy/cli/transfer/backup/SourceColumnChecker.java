package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.parser.PositionalReads;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Checks the relations of the cluster that a materialized view of {@code restore --table} reads.
 */
record SourceColumnChecker(List<Definition> definitions) {
  /** Raises 42P16 if {@code view} would select other columns than in the backed-up cluster. */
  void requireSameColumns(Client client, Definition view) throws SQLException {
    if (!PositionalReads.hasPositionalRead(view.sql())) {
      return;
    }
    Set<String> readLabels = new HashSet<>();
    var _ =
        SqlParser.replaceRelationNames(
            view.sql(),
            name -> {
              readLabels.add(
                  new TableLabel(
                          Objects.requireNonNullElse(name.schema(), SchemaNames.PUBLIC),
                          name.name())
                      .toString());
              return "relation";
            });
    for (Definition relation : definitions) {
      if (relation.kind().matches("table|(materialized )?view")
          && readLabels.contains(relation.table())
          && !relation.equals(view)) {
        List<String> storedNames = parseColumnNames(relation);
        List<String> names =
            client
                .queryRows(
                    "SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
                        .formatted(
                            SchemaFormatter.quoteLiteral(TableLabel.qualifyName(relation.table()))))
                .stream()
                .map(List::getFirst)
                .toList();
        if (!names.equals(storedNames)) {
          throw new SQLException(
              "the materialized view %s selects all columns of %s, which are now %s instead of %s; move that relation to another schema, and restore it too"
                  .formatted(view.table(), relation.table(), names, storedNames),
              SqlState.INVALID_TABLE_DEFINITION.getCode());
        }
      }
    }
  }

  private static List<String> parseColumnNames(Definition relation) {
    return switch (SqlParser.parseStatements(relation.sql()).getFirst().statement()) {
      case Statement.CreateTable table ->
          table.elements().stream().map(element -> ((ColumnDefinition) element).name()).toList();
      case Statement.CreateView view -> view.columnNames();
      case Statement.CreateMaterializedView view -> view.table().columnNames();
      default -> List.of();
    };
  }
}

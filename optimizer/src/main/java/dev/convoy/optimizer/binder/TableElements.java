package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableElement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns, constraints and options of CREATE TABLE, with each LIKE clause expanded. */
final class TableElements {
  private final List<ColumnDescriptor> columns = new ArrayList<>();
  private final List<BoundStatement.CopiedComment> comments = new ArrayList<>();
  private final List<ConstraintDefinition> constraints = new ArrayList<>();
  private List<String> primaryKey = List.of();
  private @Nullable String primaryKeyName;
  private List<Option> options;

  TableElements(BindingContext context, Statement.CreateTable create, ColumnSequences sequences) {
    for (ConstraintDefinition constraint : create.constraints()) {
      if (constraint instanceof ConstraintDefinition.PrimaryKey key) {
        PrimaryKeyNames.requireNoKey(create.name().name(), primaryKey);
        primaryKey = key.columnNames();
        primaryKeyName = key.name();
      } else {
        constraints.add(constraint);
      }
    }
    options = create.options();
    for (TableElement element : create.elements()) {
      switch (element) {
        case ColumnDefinition column -> columns.add(sequences.bindColumn(column));
        case TableElement.Like like -> copyDefinition(context, like, sequences);
      }
    }
  }

  List<ColumnDescriptor> getColumns() {
    return List.copyOf(columns);
  }

  List<String> getPrimaryKey() {
    return primaryKey;
  }

  List<BoundStatement.CopiedComment> getComments() {
    return List.copyOf(comments);
  }

  @Nullable String getPrimaryKeyName() {
    return primaryKeyName;
  }

  /** Omits the primary key. */
  List<ConstraintDefinition> getConstraints() {
    return constraints;
  }

  List<Option> getOptions() {
    return options;
  }

  private void copyDefinition(
      BindingContext context, TableElement.Like like, ColumnSequences sequences) {
    // Binding the source as a FROM item checks the privilege to read it.
    new FromBinder(Scope.createRoot(context))
        .bindItems(null, List.of(new FromItem.Table(like.source(), null)));
    TableDescriptor source =
        context
            .findTable(like.source())
            .orElseThrow(
                () -> SqlException.createUnsupported("LIKE the view \"" + like.source() + "\""));
    RelationDescriptor relation =
        context.catalog.findRelation(source.schema(), source.name()).orElse(null);
    if (like.includesComments() && relation != null) {
      int columnId = columns.size();
      for (int sourceColumnId : relation.columnIds()) {
        comments.add(new BoundStatement.CopiedComment(relation, sourceColumnId, ++columnId));
      }
    }
    for (ColumnDescriptor column : source.columns()) {
      String sql = column.defaultSql();
      columns.add(
          sequences.copyColumn(
              sql == null
                  ? column
                  : column.withDefault(TextNormalizer.qualifyBuiltInCalls(context.catalog, sql)),
              like));
    }
    if (like.includesConstraints()) {
      context
          .catalog
          .listConstraints(source, TableConstraint.Check.class)
          .forEach(
              check ->
                  constraints.add(
                      new ConstraintDefinition.Check(
                          check.name(),
                          TextNormalizer.qualifyBuiltInCalls(context.catalog, check.conditionSql()),
                          true)));
    }
    if (like.includesIndexes()) {
      copyKeys(source);
      for (IndexDescriptor index : context.catalog.listUniqueIndexes(source.tableId())) {
        List<String> names = FromBinder.getColumnNames(index.storage());
        constraints.add(
            new ConstraintDefinition.Unique(
                null,
                names.subList(0, index.keyColumnCount()),
                names.subList(index.keyColumnCount(), names.size()),
                index.getWrittenPredicate(),
                index.belongsToConstraint()));
      }
    }
  }

  /** Copies the primary key, and the shard key and sort key unless the statement has its own. */
  private void copyKeys(TableDescriptor source) {
    List<String> names = FromBinder.getColumnNames(source);
    if (!primaryKey.isEmpty() && !source.primaryKey().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys are not allowed: LIKE copies that of \"" + source.name() + "\"");
    }
    List<Option> copied =
        new ArrayList<>(
            List.of(new Option("sort_key", source.sortKey().stream().map(names::get).toList())));
    if (primaryKey.isEmpty()) {
      primaryKey = source.primaryKey().stream().map(names::get).toList();
      if (source.shardKey() >= 0
          && options.stream().noneMatch(option -> option.name().equals("distribution"))) {
        copied.add(new Option("shard_key", List.of(names.get(source.shardKey()))));
      }
    }
    // Of two options with one name, the later one counts.
    copied.addAll(options);
    options = List.copyOf(copied);
  }
}

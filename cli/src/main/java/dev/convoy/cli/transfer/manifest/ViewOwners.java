package dev.convoy.cli.transfer.manifest;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.parser.SqlParser;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.system.SchemaFormatter;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The owners that a backup needs although it has no privileges: a view reads its tables under the
 * policies of its owner, and would show more rows if it belonged to the restoring role.
 */
public final class ViewOwners {
  public static final String KIND = "view owner";

  /** A role without privileges, whose views can read nothing. */
  private static final String UNKNOWN_OWNER = "convoy_unknown_owner";

  private ViewOwners() {}

  /** Returns an ALTER statement for each view of {@code definitions} whose owner has policies. */
  public static List<Definition> listOwnerDefinitions(Client client, List<Definition> definitions)
      throws SQLException {
    SetMultimap<String, String> securedTablesByRole = HashMultimap.create();
    client
        .queryRows(
            """
            SELECT r.rolname, n.nspname, t.relname
            FROM pg_catalog.pg_roles r, pg_catalog.pg_class t JOIN pg_catalog.pg_namespace n ON n.oid = t.relnamespace
            WHERE t.relrowsecurity AND NOT r.rolsuper AND NOT r.rolbypassrls
              AND r.oid IN (SELECT relowner FROM pg_catalog.pg_class WHERE relkind IN ('v', 'm'))
              AND (t.relforcerowsecurity OR NOT pg_catalog.pg_has_role(r.oid, t.relowner, 'USAGE'))""")
        .forEach(row -> securedTablesByRole.put(row.getFirst(), getLabel(row)));
    if (securedTablesByRole.isEmpty()) {
      return List.of();
    }
    Map<String, String> ownersByLabel = new HashMap<>();
    client
        .queryRows(
            """
            SELECT pg_catalog.pg_get_userbyid(v.relowner), n.nspname, v.relname
            FROM pg_catalog.pg_class v JOIN pg_catalog.pg_namespace n ON n.oid = v.relnamespace
            WHERE v.relkind IN ('v', 'm')""")
        .forEach(row -> ownersByLabel.put(getLabel(row), row.getFirst()));
    return definitions.stream()
        .filter(view -> view.kind().matches("view|materialized view"))
        .<Definition>mapMulti(
            (view, owners) -> {
              String owner = ownersByLabel.get(view.table());
              if (owner != null && readsAnyTable(view, securedTablesByRole.get(owner))) {
                owners.accept(createOwnerChange(view, owner));
              }
            })
        .toList();
  }

  /**
   * Returns what the {@code definitions} of a backup without owners need: each view that policies
   * may have bound gets an owner without privileges, and is reported.
   */
  public static List<Definition> listUnknownOwners(List<Definition> definitions) {
    Set<String> securedLabels =
        definitions.stream()
            .filter(definition -> definition.kind().equals("row security"))
            .map(Definition::table)
            .collect(Collectors.toSet());
    return definitions.stream()
        .filter(view -> view.kind().matches("view|materialized view"))
        // The restore leaves out a view that cannot be parsed.
        .filter(
            view -> StoredViews.tryBinding(() -> readsAnyTable(view, securedLabels)).orElse(false))
        .flatMap(
            view ->
                Stream.of(
                    createOwnerChange(view, UNKNOWN_OWNER),
                    new Definition(
                        Definition.OMISSION_KIND,
                        view.table(),
                        "the owner of %s %s (the backup does not name it, and row policies may have bound it; set it with ALTER ... OWNER TO)"
                            .formatted(view.kind(), view.table()))))
        .toList();
  }

  /** Creates the role of {@link #listUnknownOwners} if {@code steps} need it and it is missing. */
  public static void createUnknownOwner(Client client, List<Definition> steps) throws SQLException {
    if (steps.stream().anyMatch(step -> step.equals(createOwnerChange(step, UNKNOWN_OWNER)))
        && client.isSuperuser()
        && client
            .queryRows("SELECT 1 FROM pg_catalog.pg_roles WHERE rolname = '" + UNKNOWN_OWNER + "'")
            .isEmpty()) {
      client.execute("CREATE ROLE " + UNKNOWN_OWNER);
    }
  }

  private static Definition createOwnerChange(Definition view, String ownerName) {
    return new Definition(
        KIND,
        view.table(),
        "ALTER TABLE %s OWNER TO %s"
            .formatted(TableLabel.qualifyName(view.table()), SchemaFormatter.quoteName(ownerName)));
  }

  /** The functions below a materialized view also run as its owner, and may read any table. */
  private static boolean readsAnyTable(Definition view, Set<String> labels) {
    if (labels.isEmpty() || !view.kind().equals("view")) {
      return !labels.isEmpty();
    }
    Set<String> readLabels = new HashSet<>();
    var _ =
        SqlParser.replaceRelationNames(
            view.sql(),
            name -> {
              String schema = Objects.requireNonNullElse(name.schema(), SchemaNames.PUBLIC);
              readLabels.add(new TableLabel(schema, name.name()).toString());
              return name.toString();
            });
    return !Collections.disjoint(readLabels, labels);
  }

  private static String getLabel(List<String> row) {
    return new TableLabel(row.get(1), row.get(2)).toString();
  }
}

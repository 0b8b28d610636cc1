package dev.convoy.cli.transfer.dump;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The row security of the tables in a dump, by the text of their {@link TableLabel}. */
final class DumpedPolicies {
  private record Policy(String quotedName, String clausesSql) {}

  private final Set<String> enabledTables = new LinkedHashSet<>();
  private final Set<String> forcedTables = new LinkedHashSet<>();
  private final ListMultimap<String, Policy> policiesByTable = LinkedListMultimap.create();

  private final DumpedOwners owners;

  DumpedPolicies(DumpedOwners owners) {
    this.owners = owners;
  }

  /**
   * Returns the reason to leave out {@code view} if it reads a table whose policies may have
   * applied to its owner. They would not apply to the importing role.
   */
  Optional<String> findBypassedTable(String view, String importingRole, Predicate<String> isRead) {
    return enabledTables.stream()
        .filter(
            table ->
                owners.hasOtherOwner(view, importingRole)
                    && (forcedTables.contains(table) || !owners.hasSameOwner(view, table)))
        .filter(isRead)
        .findFirst()
        .map(
            table ->
                "without its owner it would bypass the row security of "
                    + table
                    + "; create it as that role");
  }

  void addFlag(String table, boolean isForce) {
    (isForce ? forcedTables : enabledTables).add(table);
  }

  void addPolicy(String table, String quotedName, String clausesSql) {
    policiesByTable.put(table, new Policy(quotedName, clausesSql));
  }

  /** The rows of a partition go to its root, where its own policies cannot apply. */
  void checkTables(Set<String> createdTables, DumpReport report) {
    Sets.difference(enabledTables, createdTables)
        .forEach(
            table ->
                report.addRefusal(
                    table
                        + ": the row security of a partition is not supported; to show all rows to each role that may read the table, use --omit-row-security"));
  }

  /** Call it before the rows are loaded, so that other roles never see them all. */
  void enableRowSecurity(Client client) throws SQLException {
    for (String table : enabledTables) {
      client.execute("ALTER TABLE " + TableLabel.qualifyName(table) + " ENABLE ROW LEVEL SECURITY");
    }
  }

  /**
   * A table gets all of its policies or none, because a missing restrictive one would show rows.
   */
  void createPolicies(
      Client client,
      Set<String> createdTables,
      DumpedViews views,
      DumpedObjects objects,
      DumpReport report)
      throws SQLException {
    for (String table : Sets.intersection(policiesByTable.keySet(), createdTables)) {
      List<Policy> policies = policiesByTable.get(table);
      List<String> statements =
          policies.stream()
              .map(
                  policy ->
                      "CREATE POLICY "
                          + policy.quotedName()
                          + " ON "
                          + TableLabel.qualifyName(table)
                          + policy.clausesSql())
              .toList();
      String sql = String.join("; ", statements);
      Optional<String> failure =
          policies.stream()
                  .anyMatch(
                      policy ->
                          createdTables.stream()
                              .anyMatch(
                                  other ->
                                      (other.equals(table) || policy.clausesSql().contains("FROM"))
                                          && views.namesChangedColumn(other, policy.clausesSql())))
              ? Optional.of("a policy uses a converted column")
              : views.readsParentOnly(sql)
                  ? Optional.of(DumpedViews.PARENT_ONLY_REASON)
                  : objects.findOmittedCall(sql);
      if (failure.isEmpty()) {
        failure = objects.tryExecute(statements);
      }
      failure.ifPresent(
          reason ->
              report.addWriteDifference(
                  "%s: all policies, so row security hides all of its rows (%s): %s"
                      .formatted(table, reason, sql)));
    }
    for (String table : Sets.intersection(forcedTables, createdTables)) {
      client.execute("ALTER TABLE " + TableLabel.qualifyName(table) + " FORCE ROW LEVEL SECURITY");
    }
  }
}

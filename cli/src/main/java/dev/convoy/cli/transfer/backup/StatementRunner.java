package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the statements of a restore that may fail without ending its transaction. */
final class StatementRunner {
  /**
   * The errors of a definition that the backed-up cluster stored, but that is invalid. They exclude
   * a missing privilege, a name in use and every failure of the cluster.
   */
  static final Pattern INVALID_DEFINITION =
      Pattern.compile("42(?!501|P07|710|723)...|(?:0A|22|3F|54)...");

  /** The limit of all definitions for a superuser, on nodes with enough memory. */
  private static final int MAX_CATALOG_MEBIBYTES = 192;

  private static final Pattern CATALOG_LIMIT =
      Pattern.compile("the definitions of all tables.* above the limit of (\\d+) MiB");

  private StatementRunner() {}

  /** Returns the message if {@code sql} fails with {@code toleratedStates}. */
  static Optional<String> findFailure(Client client, String sql, Pattern toleratedStates)
      throws SQLException {
    client.execute("SAVEPOINT before_statement");
    try {
      client.execute(sql);
    } catch (SQLException failure) {
      Matcher limit = CATALOG_LIMIT.matcher(String.valueOf(failure.getMessage()));
      if (limit.find() && Integer.parseInt(limit.group(1)) < MAX_CATALOG_MEBIBYTES) {
        throw new SQLException(
            "the backup's definitions exceed the limit of %s MiB; restore them as a superuser, on nodes with more --memory"
                .formatted(limit.group(1)),
            failure.getSQLState(),
            failure);
      }
      if (!toleratedStates.matcher(String.valueOf(failure.getSQLState())).matches()) {
        throw failure;
      }
      client.execute("ROLLBACK TO before_statement; RELEASE before_statement");
      return Optional.of(String.valueOf(failure.getMessage()).replaceAll("\\R *", "; "));
    }
    client.execute("RELEASE before_statement");
    return Optional.empty();
  }
}

package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ParallelLoader;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;

/**
 * Makes the tables of a restore refuse the statements of other sessions until they are complete.
 * Call its methods in a transaction.
 *
 * @param isSupported whether no host is a node of release 0.3.0, which cannot load a marked table
 */
record TableMarker(boolean isSupported) {
  static TableMarker create(Client client, ParallelLoader.Connector connector, int hostCount)
      throws SQLException {
    if (!client.hasClusterVersion(ClusterVersion.V5)) {
      for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
        try (Client other = connector.openClient(hostIndex)) {
          if (!isInRestoreMode(other)) {
            return new TableMarker(false);
          }
        }
      }
    }
    return new TableMarker(true);
  }

  static boolean isInRestoreMode(Client client) throws SQLException {
    return client
        .queryRows("SELECT pg_catalog.current_setting('convoy.restore_mode', true)")
        .getFirst()
        .getFirst()
        .equals("on");
  }

  void markTables(Client client, Collection<String> labels) throws SQLException, IOException {
    if (isSupported) {
      copyNoRows(client, labels, "mark");
    }
  }

  /** An earlier run with other hosts may have marked the tables. */
  void unmarkTables(Client client, Collection<String> labels) throws SQLException, IOException {
    if (isInRestoreMode(client)) {
      copyNoRows(client, labels, "unmark");
    }
  }

  /** The nodes remove these marks once they have loaded the tables. */
  void markRepositoryTables(Client client, Collection<String> labels)
      throws SQLException, IOException {
    // A node of release 0.3.0 lacks the setting, and marks the tables when it starts to load them.
    if (StatementRunner.findFailure(
            client, "SET convoy.restore_marks_tables = on", StatementRunner.INVALID_DEFINITION)
        .isEmpty()) {
      copyNoRows(client, labels, "on");
    }
  }

  private static void copyNoRows(Client client, Collection<String> labels, String mode)
      throws SQLException, IOException {
    client.execute("SET convoy.restore_mode = " + mode);
    for (String label : labels) {
      var _ = client.copyIn("COPY " + TableLabel.qualifyName(label) + " FROM STDIN", _ -> {});
    }
    client.execute("SET convoy.restore_mode = on");
  }
}

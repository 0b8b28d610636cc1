package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;

/**
 * Makes the tables of a restore refuse the statements of other sessions until they are complete.
 * Call its methods in a transaction.
 *
 * @param isSupported whether the upgrade is finalized: release 0.3.0 cannot load a marked table
 */
record TableMarker(boolean isSupported) {
  static TableMarker create(Client client) throws SQLException {
    return new TableMarker(client.hasClusterVersion(ClusterVersion.V5));
  }

  void markTables(Client client, Collection<String> labels) throws SQLException, IOException {
    if (isSupported) {
      copyNoRows(client, labels, "mark");
    }
  }

  void unmarkTables(Client client, Collection<String> labels) throws SQLException, IOException {
    if (isSupported) {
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

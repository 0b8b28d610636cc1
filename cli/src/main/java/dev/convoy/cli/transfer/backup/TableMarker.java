package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;

/**
 * Makes the tables of a restore refuse the statements of other sessions until they are complete.
 * Call its methods in a transaction.
 */
final class TableMarker {
  private TableMarker() {}

  static void markTables(Client client, Collection<String> labels)
      throws SQLException, IOException {
    copyNoRows(client, labels, "mark");
  }

  static void unmarkTables(Client client, Collection<String> labels)
      throws SQLException, IOException {
    copyNoRows(client, labels, "unmark");
  }

  /** The nodes remove these marks once they have loaded the tables. */
  static void markRepositoryTables(Client client, Collection<String> labels)
      throws SQLException, IOException {
    client.execute("SET convoy.restore_marks_tables = on");
    copyNoRows(client, labels, "on");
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

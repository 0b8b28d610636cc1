package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.server.system.SchemaFormatter;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** The table from which a restore resumes. Each step commits together with its rows here. */
record RestoreProgress(String tableName) {
  boolean hasTable(Client client) throws SQLException {
    return !client
        .queryRows("SELECT 1 FROM pg_catalog.pg_tables WHERE tablename = '" + tableName + "'")
        .isEmpty();
  }

  /** The primary key keeps two concurrent runs from committing the same step. */
  void createTable(Client client) throws SQLException {
    client.execute(
        "CREATE TABLE " + tableName + " (kind text, entry text, PRIMARY KEY (entry, kind))");
  }

  void recordDefinitions(Client client, int nextIndex, List<String> omissions) throws SQLException {
    insertValue(client, "next_definition", Integer.toString(nextIndex));
    for (String omission : omissions) {
      recordOmission(client, omission);
    }
  }

  void recordOmission(Client client, String omission) throws SQLException {
    insertValue(client, "omission", omission);
  }

  void recordPart(Client client, String label) throws SQLException {
    insertValue(client, "part", label);
  }

  int readNextDefinitionIndex(Client client) throws SQLException {
    return readValues(client, "next_definition").stream()
        .mapToInt(Integer::parseInt)
        .max()
        .orElse(0);
  }

  Set<String> readLoadedLabels(Client client) throws SQLException {
    return Set.copyOf(readValues(client, "part"));
  }

  /** Returns each statement that was left out, with the reason. */
  List<String> readOmissions(Client client) throws SQLException {
    return readValues(client, "omission");
  }

  private void insertValue(Client client, String kind, String value) throws SQLException {
    client.execute(
        "INSERT INTO %s VALUES ('%s', %s)"
            .formatted(tableName, kind, SchemaFormatter.quoteLiteral(value)));
  }

  private List<String> readValues(Client client, String kind) throws SQLException {
    return client
        .queryRows(
            "SELECT entry FROM %s WHERE kind = '%s' ORDER BY entry".formatted(tableName, kind))
        .stream()
        .map(List::getFirst)
        .toList();
  }
}

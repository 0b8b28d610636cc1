package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** apps-9, which is expected to fail: PostgreSQL reports the table of a result column. */
final class KnownResultMetadataIssueTest {
  @Test
  void omitsTheTableOfAResultColumn() throws SQLException {
    try (Connection connection = TestCluster.getShared().connect(1);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("CREATE TABLE described_loads (id integer PRIMARY KEY)");
      try (ResultSet rows = statement.executeQuery("SELECT id FROM described_loads")) {
        assertThat(rows.getMetaData().getTableName(1))
            .as("apps-9 passes: make it a regular test, and remove its known issue from README.md")
            .isEmpty();
      }
      connection.rollback();
    }
  }
}

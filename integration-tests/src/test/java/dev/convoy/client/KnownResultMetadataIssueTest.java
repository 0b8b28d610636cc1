package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** The descriptions of result columns that differ from PostgreSQL's: apps-9 and conduit-12. */
final class KnownResultMetadataIssueTest {
  @Test
  void describesAnArrayOfADomainAsOneOfItsBaseType() throws Exception {
    try (Connection connection = TestCluster.getShared().connect(1);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("CREATE DOMAIN described_amount AS numeric(30, 2)");
      try (ResultSet rows = statement.executeQuery("SELECT '{1.5}'::described_amount[]")) {
        String typeName = rows.getMetaData().getColumnTypeName(1);
        KnownIssues.expectFailure(
            "conduit-12", () -> assertThat(typeName).isEqualTo("_described_amount"));
      }
      connection.rollback();
    }
  }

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

package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

final class KnownResultMetadataIssueTest {
  /** Binary COPY sends a header of 19 bytes, the column count and the value's length. */
  private static final int FIRST_VALUE_OFFSET = 25;

  /** A binary row has the number of its fields, and then the type's OID of the first. */
  @Test
  void sendsDomainOfFieldInBinaryRow() throws Exception {
    try (Connection connection = TestCluster.getShared().connect(1);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute(
          "CREATE DOMAIN lane_code AS varchar(3); CREATE TABLE coded_lanes (origin lane_code, id integer); INSERT INTO coded_lanes VALUES ('HAM', 1)");
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (SELECT coded_lanes FROM coded_lanes) TO STDOUT (FORMAT binary)", output);
      ByteBuffer value = ByteBuffer.wrap(output.toByteArray()).position(FIRST_VALUE_OFFSET);
      assertThat(value.getInt()).isEqualTo(2);
      int actualOid = value.getInt();
      try (ResultSet rows =
          statement.executeQuery("SELECT oid FROM pg_type WHERE typname = 'lane_code'")) {
        assertThat(rows.next()).isTrue();
        int expectedOid = rows.getInt(1);
        KnownIssues.expectFailure(
            "connector-5", () -> assertThat(actualOid).isEqualTo(expectedOid));
      }
      connection.rollback();
    }
  }

  /** apps-9, which is expected to fail: PostgreSQL reports the table of a result column. */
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

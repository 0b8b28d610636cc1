package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes that fail, and store nothing, where PostgreSQL succeeds or has another error. */
final class KnownWriteIssueTest {
  private SqlClient client;
  private SqlClient other;

  @BeforeEach
  void createTables() throws SQLException {
    client = new SqlClient(TestCluster.getShared().connect(1));
    other = new SqlClient(TestCluster.getShared().connect(2));
    client.execute(
        """
        CREATE TABLE known_stock (id integer PRIMARY KEY, n integer);
        CREATE TABLE known_orders (id integer PRIMARY KEY, n integer);
        INSERT INTO known_stock VALUES (1, 0);
        INSERT INTO known_orders VALUES (1, 0)""");
  }

  @AfterEach
  void dropTables() throws SQLException {
    client.close();
    other.execute("DROP TABLE IF EXISTS known_stock, known_orders");
    other.close();
  }

  /** In PostgreSQL, the DROP waits for the reader. */
  @Test
  void updatesAfterTheMigrationOfATableThatItRead() throws Exception {
    client.execute("BEGIN; TABLE known_stock");
    PendingStatement drop = PendingStatement.start(other, "DROP TABLE known_stock", client);

    expectOtherState("N64", "UPDATE known_orders SET n = 1; COMMIT", "00000");
    drop.awaitSuccess();
  }

  @Test
  void insertsAKeyThatAVolatileActionHasFreed() throws Exception {
    expectOtherState(
        "batches-7",
        "INSERT INTO known_stock VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET id = 10 + random() * 1000",
        "00000");
  }

  /** PostgreSQL waits at the first row, before it finds the duplicates of the others. */
  @Test
  void waitsForAnOpenInsertBesideDuplicatesOnItsIndexShard() throws Exception {
    client.execute(
        """
        INSERT INTO known_stock SELECT id, id FROM generate_series(2, 400) id;
        ALTER TABLE known_stock ADD UNIQUE (n); SET lock_timeout = '200ms'""");
    try (SqlClient holder = new SqlClient(TestCluster.getShared().connect(3))) {
      holder.execute("BEGIN; INSERT INTO known_stock VALUES (500, 500)");
      expectOtherState(
          "batches-4",
          """
          INSERT INTO known_stock SELECT 1000 + n, n FROM generate_series(2, 200) n
          ON CONFLICT (n) DO UPDATE SET n = CASE known_stock.n WHEN 2 THEN 500 ELSE known_stock.n + 200 END""",
          "55P03");
    }
  }

  private void expectOtherState(String bugId, String sql, String expectedState) throws Exception {
    String actualState = PendingStatement.start(client, sql, other).awaitSqlState();
    KnownIssues.expectFailure(bugId, () -> assertThat(actualState).isEqualTo(expectedState));
  }
}

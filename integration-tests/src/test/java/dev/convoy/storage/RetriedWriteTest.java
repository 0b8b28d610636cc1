package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose index rows fill the send buffers of a small node. */
final class RetriedWriteTest {
  private static TestCluster cluster;
  private SqlClient client;
  private SqlClient other;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 16, "--memory", "768m");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(cluster.connect(1));
    other = new SqlClient(cluster.connect(1));
    client.execute("SET convoy.enable_indexes = off");
  }

  @AfterEach
  void dropTable() throws SQLException {
    other.close();
    client.execute("ROLLBACK; DROP TABLE items");
    client.close();
  }

  /** A shard's rows share one wide value, so they encode to a small write. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE items SET amount = amount + 1 WHERE owner = 1",
        "MERGE INTO items USING (SELECT id FROM items WHERE owner = 1) s ON items.id = s.id WHEN MATCHED THEN UPDATE SET amount = amount + 1"
      })
  void storesAllRowsOfAWriteThatRunsAgain(String sql) throws SQLException {
    client.execute(
        """
        CREATE TABLE items (id int PRIMARY KEY, owner int, amount int, body text);
        CREATE INDEX items_by_owner ON items (owner) INCLUDE (amount, body)""");
    client.execute(
        "INSERT INTO items SELECT id, 1, 0, repeat('b', 40000) FROM generate_series(1, 1000) id");
    other.execute("BEGIN; UPDATE items SET amount = 5 WHERE id = 1");

    assertThat(PendingStatement.runAfterWait(client, sql, other, "COMMIT")).isEqualTo("00000");

    assertThat(client.queryValue("SELECT count(*), sum(amount) FROM items")).isEqualTo("1000|1005");
    assertThat(client.queryValue("SELECT count(*), sum(amount) FROM convoy_index.items_by_owner"))
        .isEqualTo("1000|1005");
  }

  /** The deleted row versions exceed one lookup. */
  @Test
  void commitsRepeatedUpdatesAfterAnIndexWasBuilt() throws SQLException {
    client.execute("CREATE TABLE items (id int PRIMARY KEY, owner int, amount int)");
    client.execute("INSERT INTO items SELECT id, id % 1000, 0 FROM generate_series(1, 200000) id");
    client.execute("BEGIN");
    for (int i = 0; i < 3; i++) {
      client.execute("UPDATE items SET amount = amount + 1");
    }
    other.execute("CREATE INDEX items_by_owner ON items (owner) INCLUDE (amount)");
    client.execute("COMMIT");

    assertThat(client.queryValue("SELECT count(*), sum(amount) FROM convoy_index.items_by_owner"))
        .isEqualTo("200000|600000");
  }

  @Test
  void joinsAReplicatedTableAfterAPipelinedWrite() throws SQLException {
    client.execute(
        """
        CREATE TABLE items (id int PRIMARY KEY, owner int);
        CREATE TABLE owners (id int PRIMARY KEY, name text) WITH (distribution = 'replicated');
        INSERT INTO owners VALUES (1, 'first');
        INSERT INTO items SELECT id, 1 FROM generate_series(1, 5000) id""");
    for (int id = 1; id <= 20; id++) {
      client.execute("BEGIN");
      client.execute("INSERT INTO items SELECT id, 1 FROM generate_series(10001, 10100) id");
      assertThat(
              client.queryValue(
                  "SELECT name FROM items JOIN owners ON owners.id = owner WHERE items.id = " + id))
          .isEqualTo("first");
      client.execute("ROLLBACK");
    }
  }
}

package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReshardCommandTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(3, 4);

  private static final String SETUP =
      """
      CREATE TABLE events (id bigint PRIMARY KEY, kind integer, day date, at timestamp, code bigint UNIQUE, note text) WITH (sort_key = 'day');
      CREATE INDEX %1$s_by_day ON events (kind, day) INCLUDE (note);
      CREATE INDEX %1$s_by_time ON events (kind, at) WHERE day > '2026-01-05';
      INSERT INTO events SELECT i, CASE WHEN mod(i, 3) > 0 THEN mod(i, 500) END, date '2026-01-01' + i / 10000,
        timestamp '2026-01-01' + i * interval '7 s', i, 'n' || i FROM generate_series(1, 300000) i;
      CREATE TABLE keyless (a integer, b text);
      CREATE TABLE truncated (a integer PRIMARY KEY);
      CREATE TABLE rates (id integer PRIMARY KEY, rate integer UNIQUE) WITH (distribution = 'replicated');
      INSERT INTO rates SELECT i, i FROM generate_series(1, 100) i;
      CREATE MATERIALIZED VIEW totals AS SELECT a, count(*) FROM keyless GROUP BY a""";

  /** The question mark stands for the round number. */
  private static final List<String> CHANGES =
      List.of(
          "UPDATE events SET note = note || 'x' WHERE id <= 700",
          "UPDATE events SET kind = ?, day = day + 3, code = -code WHERE id BETWEEN 1000 * ? AND 1000 * ? + 99",
          "DELETE FROM events WHERE id BETWEEN 200000 AND 200050",
          "INSERT INTO events (id, day, code) SELECT i, '2026-03-01', 400050 - i FROM generate_series(200000, 200050) i",
          "DELETE FROM events WHERE at >= timestamp '2026-01-20' AND at < timestamp '2026-01-20' + interval '? min'",
          "INSERT INTO keyless SELECT nullif(mod(i, 7), 0), 'r?' FROM generate_series(1, 2000) i",
          "UPDATE keyless SET a = a + 1 WHERE a = mod(?, 7)",
          "ALTER TABLE keyless ADD COLUMN next integer DEFAULT ?",
          "UPDATE keyless SET b = b || next WHERE a IS NULL",
          "ALTER TABLE keyless DROP COLUMN IF EXISTS previous",
          "ALTER TABLE keyless RENAME next TO previous",
          "TRUNCATE truncated",
          "INSERT INTO truncated SELECT generate_series(?, 1000)",
          "UPDATE rates SET rate = rate + 100 WHERE mod(id, 5) = mod(?, 5)",
          "REFRESH MATERIALIZED VIEW totals");

  @Test
  void matchesTheSameWritesWithoutAResharding() throws SQLException {
    try (SqlClient client = CLUSTER.connectAs(2, "convoy")) {
      createSchema(client, "actual");
      int roundCount = 0;
      for (int shardCount : List.of(7, 2)) {
        CompletableFuture<CommandResult> command =
            CompletableFuture.supplyAsync(() -> runReshard("--shards=" + shardCount));
        while (!command.isDone()) {
          applyChanges(client, roundCount++);
        }
        assertThat(command.join().getCheckedOutput()).contains("has " + shardCount + " shards");
        applyChanges(client, roundCount++);
      }
      createSchema(client, "expected");
      for (int round = 0; round < roundCount; round++) {
        applyChanges(client, round);
      }
      for (String name :
          List.of(
              "%s.events",
              "%s.keyless",
              "%s.truncated",
              "%s.rates",
              "%s.totals",
              "convoy_index.%s_by_day",
              "convoy_index.%s_by_time")) {
        String query =
            "SELECT count(*), md5(string_agg(t::text, '' ORDER BY t::text)) FROM " + name + " t";
        assertThat(client.queryValue(query.formatted("actual")))
            .as(name)
            .isEqualTo(client.queryValue(query.formatted("expected")));
      }
      client.assertFails("23505", "INSERT INTO actual.events (id, code) VALUES (0, 299999)");
      client.assertFails("23505", "INSERT INTO actual.events (id) VALUES (299999)");
      client.assertFails("23505", "INSERT INTO actual.rates SELECT 0, max(rate) FROM actual.rates");
      // Fails if an index row is not on the shard to which writers route its delete.
      client.execute("DELETE FROM actual.events WHERE id > 0");
      assertThat(client.queryValue("SELECT count(*) FROM convoy_index.actual_by_day"))
          .isEqualTo("0");
      assertThat(client.queryValue("SELECT count(DISTINCT shard_id) FROM convoy.relation_sizes"))
          .isEqualTo("2");
    }
  }

  @Test
  void keepsTheStateOfOpenSessions() throws SQLException {
    String cachedQuery =
        "SELECT count(*) FROM items i WHERE id > (SELECT avg(id) FROM items WHERE kind = i.kind)";
    try (SqlClient client = CLUSTER.connectAs(1, "convoy&prepareThreshold=1");
        SqlClient reader = CLUSTER.connectAs(2, "convoy");
        SqlClient writer = CLUSTER.connectAs(3, "convoy");
        PreparedStatement lookup =
            client.connection().prepareStatement("SELECT total FROM items WHERE id = ?");
        PreparedStatement update =
            client
                .connection()
                .prepareStatement("UPDATE items SET total = total + 1 WHERE id = ?")) {
      client.execute(
          """
          CREATE TABLE items (id integer PRIMARY KEY, kind integer, total integer);
          INSERT INTO items SELECT i, mod(i, 10), 0 FROM generate_series(1, 40000) i;
          CREATE TEMPORARY TABLE copies AS SELECT * FROM items""");
      reader.execute(
          "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE ids CURSOR FOR SELECT id FROM items");
      assertThat(reader.queryRows("FETCH 10 ids")).hasSize(10);
      writer.execute("BEGIN; SAVEPOINT empty; INSERT INTO items VALUES (0, 0, 0)");
      int total = 0;
      for (int shardCount : List.of(3, 6, 3)) {
        runReshard("--shards=" + shardCount).getCheckedOutput();
        total++;
        for (int id = 1; id <= 20; id++) {
          update.setInt(1, id);
          assertThat(update.executeUpdate()).isOne();
          lookup.setInt(1, id);
          assertThat(SqlClient.readRows(lookup.executeQuery())).containsExactly("" + total);
          assertThat(client.queryValue(cachedQuery)).isEqualTo("20000");
        }
      }
      assertThat(reader.queryValue("SELECT count(*), sum(total) FROM items")).isEqualTo("40000|0");
      assertThat(reader.queryRows("FETCH ALL ids")).hasSize(39_990);
      reader.assertFails("40001", "UPDATE items SET total = -1 WHERE id = 1; COMMIT");
      writer.assertFails("40001", "SELECT count(*) FROM items");
      writer.execute(
          "ROLLBACK TO empty; INSERT INTO items VALUES (0, 0, 0); UPDATE items SET total = 1 WHERE id = 0; COMMIT");
      assertThat(client.queryValue("SELECT count(*), sum(total) FROM items")).isEqualTo("40001|61");
      assertThat(client.queryValue("SELECT count(*) FROM copies JOIN items USING (id)"))
          .isEqualTo("40000");
    }
  }

  @Test
  void refusesInvalidRequests() throws SQLException {
    assertThat(runReshard("--shards=1025").getCheckedOutput(1)).contains("between 1 and 1024");
    assertThat(runReshard("--cancel").getCheckedOutput()).contains("The cluster has");
    try (SqlClient client = CLUSTER.connectAs(1, "convoy")) {
      client.execute("CREATE ROLE visitor LOGIN");
    }
    try (SqlClient visitor = CLUSTER.connectAs(1, "visitor")) {
      visitor.assertFails("42501", "SELECT convoy_reshard(9)");
      visitor.assertFails("42501", "SELECT convoy_cancel_reshard()");
    }
  }

  private static void createSchema(SqlClient client, String name) throws SQLException {
    client.execute(("CREATE SCHEMA %1$s; SET search_path = %1$s;" + SETUP).formatted(name));
  }

  private static void applyChanges(SqlClient client, int round) throws SQLException {
    for (String change : CHANGES) {
      client.execute(change.replace("?", Integer.toString(round)));
    }
  }

  private static CommandResult runReshard(String option) {
    return TestCluster.runConvoy(
        "admin", "reshard", option, "--hosts", "127.0.0.1:" + CLUSTER.getSqlPort(1));
  }
}

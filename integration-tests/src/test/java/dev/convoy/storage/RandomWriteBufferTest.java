package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random transactions of deferred upserts, writes by key, queries and savepoints have the results
 * of PostgreSQL. {@code -Drandom.transactionCount} runs more.
 */
final class RandomWriteBufferTest {
  private static final int TRANSACTION_COUNT = Integer.getInteger("random.transactionCount", 120);
  private static final int KEY_COUNT = 300;
  private static final List<String> ACTIONS =
      List.of(
          "kind = excluded.kind, amount = excluded.amount",
          "amount = excluded.amount",
          "kind = greatest(t.kind, excluded.kind), amount = coalesce(excluded.amount, t.amount)",
          "amount = t.amount + 1");

  private final Random random = new Random(Long.getLong("random.firstSeed", 1));

  @Test
  void hasTheResultsOfPostgres() throws Exception {
    try (SqlClient convoy = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient postgres = new SqlClient(ReferenceServer.getShared().connect())) {
      for (SqlClient client : List.of(convoy, postgres)) {
        client.execute(
            """
            CREATE SCHEMA random_buffer;
            SET search_path = random_buffer;
            CREATE TABLE a (id integer PRIMARY KEY, kind integer NOT NULL, amount integer);
            CREATE TABLE b (LIKE a INCLUDING ALL);
            CREATE TABLE log (id integer, kind integer, amount integer);
            CREATE INDEX buffered_kinds ON a (kind) INCLUDE (id);
            CREATE INDEX buffered_amounts ON a (amount) INCLUDE (id) WHERE kind < 2""");
      }
      try {
        for (int index = 0; index < TRANSACTION_COUNT; index++) {
          compareTransaction(convoy, postgres);
        }
      } finally {
        convoy.execute("ROLLBACK; DROP SCHEMA random_buffer CASCADE");
        postgres.execute("ROLLBACK; DROP SCHEMA random_buffer CASCADE");
      }
    }
  }

  private void compareTransaction(SqlClient convoy, SqlClient postgres) throws SQLException {
    List<String> script = new ArrayList<>();
    Queue<String> pending = new ArrayDeque<>(List.of("BEGIN", "SAVEPOINT last"));
    for (int remainingCount = random.nextInt(2, 12); !pending.isEmpty(); ) {
      script.add(pending.remove());
      String expected = runStatement(postgres, script.getLast());
      assertThat(runStatement(convoy, script.getLast())).as("%s", script).isEqualTo(expected);
      if (expected.startsWith("error")) {
        pending.add("ROLLBACK TO last");
      } else if (pending.isEmpty() && remainingCount >= 0) {
        pending.add(remainingCount-- == 0 ? "COMMIT" : createStatement());
      }
    }
    for (String table : List.of("a", "b", "log")) {
      String sql = "SELECT * FROM " + table + " ORDER BY 1, 2, 3";
      assertThat(convoy.queryRows(sql)).as("%s", script).isEqualTo(postgres.queryRows(sql));
    }
    assertThat(convoy.queryRows("SELECT id, kind FROM convoy_index.buffered_kinds ORDER BY id"))
        .as("%s", script)
        .isEqualTo(postgres.queryRows("SELECT id, kind FROM a ORDER BY id"));
    assertThat(convoy.queryRows("SELECT id, amount FROM convoy_index.buffered_amounts ORDER BY id"))
        .as("%s", script)
        .isEqualTo(postgres.queryRows("SELECT id, amount FROM a WHERE kind < 2 ORDER BY id"));
  }

  private static String runStatement(SqlClient client, String sql) {
    try {
      return sql.startsWith("SELECT")
          ? client.queryRows(sql).toString()
          : "count " + client.execute(sql);
    } catch (SQLException failure) {
      return "error " + failure.getSQLState();
    }
  }

  private String createStatement() {
    String table = random.nextInt(3) == 0 ? "b" : "a";
    int key = random.nextInt(KEY_COUNT);
    return switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4 ->
          "INSERT INTO %s AS t VALUES %s ON CONFLICT (id) DO UPDATE SET %s"
              .formatted(
                  table,
                  createRows(random.nextInt(6, 20)),
                  ACTIONS.get(random.nextInt(ACTIONS.size())));
      case 5 -> "INSERT INTO %s VALUES %s".formatted(table, createRows(random.nextInt(1, 3)));
      case 6 -> "INSERT INTO log VALUES " + createRows(2);
      case 7 ->
          "DELETE FROM %s WHERE id IN (%s)"
              .formatted(
                  table,
                  drawKeys(25).mapToObj(Integer::toString).collect(Collectors.joining(", ")));
      case 8 -> "UPDATE %s SET kind = (kind + 1) %% 4 WHERE id = %d".formatted(table, key);
      case 9 ->
          "UPDATE %s SET id = %d WHERE id = %d".formatted(table, random.nextInt(KEY_COUNT), key);
      case 10 -> "UPDATE %s SET amount = amount + 1 WHERE id %% 50 = %d".formatted(table, key % 50);
      case 11 ->
          """
          MERGE INTO %s t USING (VALUES %s) s (id, kind, amount) ON t.id = s.id
          WHEN MATCHED AND s.kind = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET kind = s.kind
          WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.kind, s.amount)"""
              .formatted(table, createRows(10));
      case 12 -> "SELECT count(*), sum(id) FROM %s WHERE kind = %d".formatted(table, key % 4);
      case 13, 14 -> "SAVEPOINT last";
      default -> "ROLLBACK TO last";
    };
  }

  private IntStream drawKeys(int count) {
    return Arrays.stream(random.ints(0, KEY_COUNT).distinct().limit(count).toArray());
  }

  private String createRows(int rowCount) {
    return drawKeys(rowCount)
        .mapToObj(
            id ->
                "(%d, %d, %s)"
                    .formatted(
                        id,
                        random.nextInt(4),
                        random.nextInt(5) == 0 ? "NULL::integer" : random.nextInt(100)))
        .collect(Collectors.joining(", "));
  }
}

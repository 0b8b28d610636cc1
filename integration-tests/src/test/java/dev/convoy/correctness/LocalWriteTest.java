package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writes by primary key have PostgreSQL's results, whether their rows are on the gateway, on
 * another node or in the session.
 */
@Timeout(300)
final class LocalWriteTest {
  /** Past the executions after which pgjdbc names a statement, and the session keeps its plan. */
  private static final int ROUND_COUNT = 8;

  /**
   * A parameter is :k (a key), :n (a numeric), :s (a varchar) or :u (a number in an untyped text).
   */
  private static final List<String> STATEMENTS =
      """
      INSERT INTO t VALUES (:k, :s, :n) RETURNING *
      INSERT INTO t (id, amount) VALUES (:u, :u) ON CONFLICT (id) DO UPDATE SET amount = t.amount + :n WHERE t.name <> :s RETURNING *
      INSERT INTO t VALUES (:k, :s, 1), (:k, :s, 2), (:k, 'c', 3), (:k, 'd', :n) ON CONFLICT DO NOTHING RETURNING *
      INSERT INTO t VALUES (:k, 'a', 1), (:k, 'b', 2), (:k, 'c', 3), (:k, 'd', :n) ON CONFLICT (id) DO UPDATE SET name = excluded.name
      INSERT INTO t SELECT id, 'u' FROM unnest(ARRAY[:k, :k]) id ON CONFLICT (id) DO UPDATE SET amount = 7
      INSERT INTO pairs VALUES (:s, :k, 1), ('a', :k, 2) ON CONFLICT DO NOTHING
      UPDATE t SET name = :s, amount = :u WHERE id = :u RETURNING *
      UPDATE t SET amount = round(amount / :n, 1) WHERE id = :k AND name < :s RETURNING amount * :n
      UPDATE t SET amount = 1 WHERE id = :k + 4294967296 * (:k % 2)
      UPDATE t SET amount = 2 WHERE id = :n
      UPDATE t SET id = :k WHERE :k = id
      UPDATE t SET name = coalesce(:u, name) WHERE id IN (:k, :k, NULL, :k, :k) RETURNING id
      UPDATE t SET name = 'now' WHERE id = :k RETURNING now() > clock_timestamp() - interval '1 minute', current_setting('TimeZone') = ''
      UPDATE t SET amount = v.id FROM (VALUES (:k), (:k), (NULL), (:k)) v (id) WHERE t.id = v.id RETURNING t.*
      UPDATE t SET amount = v.x FROM (SELECT id, 12 / (id % 3) x FROM unnest(ARRAY[:k, :k]) id) v WHERE v.id % 3 <> 0 AND t.id = v.id
      UPDATE pairs SET total = total + 1 WHERE name = :s AND id = :n RETURNING *
      UPDATE pairs SET total = total + 1 WHERE name = 'a' AND id = ANY (ARRAY[:k, :k, :k])
      MERGE INTO t USING (VALUES (:k, :n), (:k, :n)) v (id, x) ON t.id = v.id WHEN MATCHED AND x > 8 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = x WHEN NOT MATCHED THEN INSERT VALUES (v.id, 'm', x)
      MERGE INTO t USING (SELECT :k AS id) v ON t.id = v.id AND t.amount > :n WHEN MATCHED THEN UPDATE SET name = 'big' WHEN NOT MATCHED THEN INSERT VALUES (v.id + 20, 'm')
      INSERT INTO staged VALUES (:k, :s, :n)
      MERGE INTO t USING staged s ON t.id = s.id WHEN MATCHED THEN UPDATE SET amount = s.amount
      SELECT s.id, count(t.id), (SELECT max(amount) FROM staged WHERE id <= s.id) FROM staged s LEFT JOIN t USING (id) GROUP BY 1
      UPDATE staged SET amount = amount + 1 WHERE id > :k RETURNING *
      DELETE FROM t WHERE id IN (SELECT id + 1 FROM staged) AND name <> :s RETURNING id
      DELETE FROM staged WHERE id < :k
      DELETE FROM pairs WHERE (name, id) IN (('b', :k), (:s, :k))
      DELETE FROM t WHERE id = :k RETURNING name
      TABLE t
      TABLE pairs"""
          .lines()
          .toList();

  private static final Pattern PARAMETER = Pattern.compile(":[knsu]\\b");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(2, 4, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sharded", "replicated", "temporary"})
  void matchesPostgres(String kind) throws IOException, SQLException {
    Random random = new Random(Long.getLong("random.seed", 1) + kind.length());
    try (Connection convoy = cluster.connect(1);
        Connection postgres = ReferenceServer.getShared().connect()) {
      String definitions =
          """
          CREATE %1$s TABLE t (id integer PRIMARY KEY, name text NOT NULL DEFAULT 'x', amount numeric(5, 2)) %2$s;
          CREATE %1$s TABLE pairs (name varchar(1), id numeric(4, 1), total bigint, PRIMARY KEY (name, id)) %2$s;
          CREATE TEMPORARY TABLE staged (LIKE t)""";
      // Of two errors in one statement, PostgreSQL's generic plan may raise another one.
      new SqlClient(postgres)
          .execute(
              "SET plan_cache_mode = force_custom_plan;" + definitions.formatted("TEMPORARY", ""));
      new SqlClient(convoy)
          .execute(
              "SET convoy.verify_plans = on; DROP TABLE IF EXISTS t, pairs;"
                  + definitions.formatted(
                      kind.equals("temporary") ? kind : "",
                      kind.equals("replicated") ? "WITH (distribution = 'replicated')" : ""));
      for (int round = 0; round < Integer.getInteger("random.roundCount", ROUND_COUNT); round++) {
        compareOutcomes(convoy, postgres, "BEGIN", 0);
        for (String sql : STATEMENTS) {
          compareOutcomes(convoy, postgres, "SAVEPOINT s", 0);
          if (compareOutcomes(convoy, postgres, sql, random.nextLong()).startsWith("error")
              || random.nextInt(10) == 0) {
            compareOutcomes(convoy, postgres, "ROLLBACK TO s", 0);
          }
        }
        compareOutcomes(convoy, postgres, round % 4 == 2 ? "ROLLBACK" : "COMMIT", 0);
        if (round == 5) {
          compareOutcomes(
              convoy,
              postgres,
              "ALTER TABLE t ADD extra integer DEFAULT 3; ALTER TABLE staged ADD extra integer DEFAULT 4",
              0);
        }
      }
    }
  }

  private static String compareOutcomes(
      Connection convoy, Connection postgres, String sql, long seed) {
    String expected = executeStatement(postgres, sql, seed);
    assertThat(executeStatement(convoy, sql, seed)).isEqualTo(expected);
    return expected;
  }

  private static String executeStatement(Connection connection, String sql, long seed) {
    Random random = new Random(seed);
    String description = sql;
    try (PreparedStatement statement =
        connection.prepareStatement(PARAMETER.matcher(sql).replaceAll("?"))) {
      int number = 0;
      for (Matcher parameter = PARAMETER.matcher(sql); parameter.find(); ) {
        int value = random.nextInt(12);
        switch (parameter.group()) {
          case ":k" -> statement.setLong(++number, value);
          case ":n" ->
              statement.setBigDecimal(
                  ++number,
                  value == 1
                      ? null
                      : BigDecimal.valueOf(
                          value == 2 ? 1_000_000 : 1000L * value + 4L * random.nextInt(2), 3));
          case ":s" ->
              statement.setString(
                  ++number, value == 0 ? null : List.of("a", "b", "a ", "z").get(value % 4));
          default ->
              statement.setObject(
                  ++number, value == 0 ? "bad" : Integer.toString(value), Types.OTHER);
        }
      }
      description = statement.toString();
      if (!statement.execute()) {
        return statement.getUpdateCount() + " rows of " + description;
      }
      List<String> rows = new ArrayList<>();
      for (ResultSet result = statement.getResultSet(); result.next(); ) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
      return rows.stream().sorted().toList() + " of " + description;
    } catch (SQLException failure) {
      return "error " + failure.getSQLState() + " of " + description;
    }
  }

  @Test
  void bindsAPreparedWriteAgainWhenItsMeaningChanges() throws SQLException {
    try (SqlClient owner = new SqlClient(cluster.connect(2))) {
      owner.execute(
          "CREATE TABLE kept (id integer PRIMARY KEY, fixed timestamptz, updated timestamptz DEFAULT now()); CREATE USER kept_writer; GRANT INSERT ON kept TO kept_writer");
      try (SqlClient writer = cluster.connectAs(1, "kept_writer")) {
        writer.execute(
            "SET TIME ZONE 'UTC'; PREPARE put (integer, date) AS INSERT INTO kept VALUES ($1, $2)");
        writer.execute("EXECUTE put (1, '2024-01-01')");
        writer.execute("EXECUTE put (2, '2024-01-01')");
        writer.execute("SET TIME ZONE 'Asia/Tokyo'; EXECUTE put (3, '2024-01-01')");
        owner.execute("ALTER TABLE kept ALTER updated DROP DEFAULT");
        writer.execute("EXECUTE put (4, '2024-01-01')");
        owner.execute("REVOKE INSERT ON kept FROM kept_writer");
        assertThat(QueryOutcome.execute(writer.connection(), "EXECUTE put (5, NULL)").getSqlState())
            .isEqualTo("42501");
        writer.execute("CREATE TEMPORARY TABLE kept (id integer, day date); EXECUTE put (6, NULL)");
      }
      assertThat(
              QueryOutcome.execute(
                      owner.connection(),
                      "SELECT concat_ws(' ', count(*), count(DISTINCT fixed), count(DISTINCT updated)) FROM kept")
                  .rows())
          .containsExactly("4 2 3");
    }
  }

  /** A temporary table moves from the session's memory to its shards, and back. */
  @Test
  void keepsTemporaryRowsAtEverySize() throws IOException, SQLException {
    String changes =
        """
      INSERT INTO moved SELECT i, 'a' FROM generate_series(10, 20000) i
      INSERT INTO moved SELECT i, 'a' FROM generate_series(3, 20000) i
      INSERT INTO moved SELECT i, repeat('b', 1000) FROM generate_series(5000, 3, -1) i
      INSERT INTO moved SELECT i, repeat('c', 1000) FROM generate_series(5000, 2, -1) i ON CONFLICT (id) DO UPDATE SET name = 'd'
      UPDATE moved SET name = repeat('e', 1000000), id = id + 10
      UPDATE moved SET id = 1
      ALTER TABLE moved ADD extra integer DEFAULT 5
      ALTER TABLE moved ADD flag boolean DEFAULT (random() < 2)
      ALTER TABLE moved ALTER name SET NOT NULL
      ALTER TABLE moved DROP name
      TRUNCATE moved
      DROP TABLE moved""";
    String digest = "SELECT count(*), sum(id), sum(length(m::text)) FROM moved m";
    try (Connection convoy = cluster.connect(1);
        Connection postgres = ReferenceServer.getShared().connect()) {
      for (String change : changes.lines().toList()) {
        for (String sql :
            List.of(
                "CREATE TEMPORARY TABLE moved (id integer PRIMARY KEY, name text)",
                "INSERT INTO moved VALUES (1, NULL), (2, 'x'), (3, 'y')",
                "BEGIN",
                "SAVEPOINT s",
                change,
                digest,
                "ROLLBACK TO s",
                digest,
                "DECLARE c CURSOR FOR TABLE moved",
                "DELETE FROM moved",
                "FETCH ALL c",
                "ROLLBACK",
                change,
                digest,
                "TRUNCATE moved",
                "INSERT INTO moved VALUES (3)",
                digest,
                "DISCARD TEMP")) {
          compareOutcomes(convoy, postgres, sql, 0);
        }
      }
    }
  }

  @Test
  void replicatesNoRowOfASmallTemporaryTable() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute("CREATE TEMPORARY TABLE small (id integer)");
      client.execute("INSERT INTO small VALUES (1)");
      assertThat(
              QueryOutcome.execute(
                      client.connection(), "SELECT count(commit_version) FROM convoy.last_query")
                  .rows())
          .containsExactly("0");
    }
  }
}

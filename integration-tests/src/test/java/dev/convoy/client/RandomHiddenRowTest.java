package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random queries on two schemas that differ only in the rows that a policy hides. In one, each
 * hidden row makes every expression of {@link #FAILING_VALUES} fail.
 */
final class RandomHiddenRowTest {
  private static final List<String> SCHEMAS = List.of("valid_rows", "failing_rows");

  /** Each allows exactly the rows with an odd id. */
  private static final List<String> POLICIES =
      List.of(
          "tenant = 1",
          "owner_name = current_user",
          "tenant = current_setting('app.tenant')::integer",
          "tenant + 0 = 1",
          "tenant = 1 OR owner_name = 'nobody'",
          "(tenant, region) IN ((1, 0), (1, 1), (1, 2), (1, 3), (2, 4), (2, 5), (3, 6), (4, 7))",
          "EXISTS (SELECT FROM members m WHERE m.tenant = notes.tenant AND m.level > 0)",
          "tenant IN (SELECT m.tenant FROM members m WHERE m.level > 0)",
          "1 <= (SELECT max(m.level) FROM members m WHERE m.tenant = notes.tenant)");

  /** Integers over the row {@code #}. */
  private static final List<String> FAILING_VALUES =
      List.of(
          "(100 / #.divisor)",
          "#.code::integer",
          "length(#.relation_name::regclass::text)",
          "#.divisor::public.positive_integer",
          "extract(year FROM #.valid_to)::integer",
          "sign(extract(isoyear FROM #.valid_to))",
          "(CASE WHEN #.created_at + interval '1 day' > '2020-01-01' THEN 1 ELSE 0 END)");

  /** {@code <a>} is a failing value over the row a, and {@code ?} a key. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT a.id FROM notes a WHERE <a> > 0",
          "SELECT <a> FROM notes a WHERE a.id = ?",
          "SELECT a.id FROM notes a WHERE a.id = ? AND <a> > 0",
          "SELECT a.id FROM notes a WHERE a.region = ? % 4 AND <a> > 0",
          "SELECT a.id, (SELECT sum(<b>) FROM notes b WHERE b.region = a.region) FROM notes a WHERE a.id = ?",
          "SELECT <a>, <b> FROM notes a JOIN barrier_notes b ON b.id = a.id + 2 WHERE a.id = ?",
          "SELECT a.region, sum(<a>) FROM notes a GROUP BY 1",
          "SELECT a.id FROM notes a ORDER BY <a>, a.id LIMIT 3",
          "SELECT a.id, b.id FROM notes a JOIN notes b ON <a> = b.id WHERE <b> > 0",
          "SELECT v.id, <a> FROM note_ids v LEFT JOIN notes a ON a.id = v.id AND <a> > 0 WHERE v.id = ?",
          "SELECT (SELECT max(<a>) FROM notes a), (SELECT count(*) FROM note_ids v WHERE v.id > 0)",
          "SELECT v.id, (SELECT max(<a>) FROM notes a WHERE a.tenant <= v.id) FROM note_ids v",
          "SELECT v.id, (SELECT sum(<a>) FROM notes a WHERE a.id BETWEEN v.id - 3 AND v.id) FROM note_ids v",
          "SELECT a.id, (SELECT max(<b>) FROM notes b WHERE b.id <= a.id AND b.region = a.region) FROM notes a",
          "SELECT a.id, (SELECT max(m.level + <a>) FROM members m WHERE m.tenant = a.tenant) FROM notes a",
          "SELECT a.id, (SELECT m.level + <a> FROM members m WHERE m.tenant = a.tenant) FROM notes a",
          "SELECT v.id FROM note_ids v WHERE EXISTS (SELECT FROM notes a WHERE a.id = v.id AND <a> > 0)",
          "SELECT v.id FROM note_ids v WHERE v.id NOT IN (SELECT <a> FROM notes a)",
          "SELECT v.id, (SELECT <a> FROM notes a WHERE a.id < v.id ORDER BY a.id DESC LIMIT 1) FROM note_ids v",
          "SELECT a.id FROM notes a WHERE <a> >= (SELECT avg(<b>) FROM notes b WHERE b.region = a.region)",
          "SELECT a.id, sum(<a>) OVER (PARTITION BY a.region) FROM notes a",
          "WITH n AS (TABLE notes) SELECT a.id FROM n a JOIN n b USING (id) WHERE <a> > 0 AND <b> > 0",
          "SELECT a.id FROM (TABLE notes UNION ALL TABLE barrier_notes) a WHERE <a> > 0",
          "SELECT a.id, (SELECT max(m.level + <a>) FROM members m WHERE m.tenant = a.tenant) FROM barrier_notes a");

  private static final List<String> STRATEGIES = List.of("auto", "auto", "unnest", "batched_apply");
  private static final Pattern VALUE_MARKER = Pattern.compile("<([ab])>");

  private static TestCluster cluster;
  private static SqlClient administrator;
  private static SqlClient reader;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(1, 3);
    administrator = cluster.connectAs(1, "convoy");
    administrator.execute(
        "CREATE USER reader; CREATE DOMAIN positive_integer AS integer CHECK (VALUE > 0)");
    for (String schema : SCHEMAS) {
      administrator.execute(
          """
          CREATE SCHEMA %1$s; SET search_path = %1$s;
          CREATE TABLE members (tenant integer PRIMARY KEY, level integer);
          INSERT INTO members VALUES (1, 1), (2, 0);
          CREATE TABLE notes (id integer PRIMARY KEY, tenant integer, region integer, owner_name text,
            divisor integer, code text, relation_name text, valid_to date, created_at timestamp);
          INSERT INTO notes SELECT id, 2 - id %% 2, id / 2 %% 4, CASE id %% 2 WHEN 1 THEN 'reader' END,
            id, id::text, 'pg_class', date '2021-01-01' + id, '2021-01-01' FROM generate_series(1, 40) id;
          ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON notes USING (false);
          CREATE VIEW note_ids AS SELECT id, tenant FROM notes;
          CREATE VIEW barrier_notes WITH (security_barrier) AS SELECT * FROM notes
          WHERE 1 <= (SELECT max(m.level) FROM members m WHERE m.tenant = notes.tenant);
          GRANT USAGE ON SCHEMA %1$s TO reader; GRANT SELECT ON ALL TABLES IN SCHEMA %1$s TO reader"""
              .formatted(schema));
      administrator.execute("CREATE INDEX ON notes (region, divisor, valid_to, created_at)");
    }
    administrator.execute(
        """
        UPDATE failing_rows.notes SET divisor = 0, code = 'hidden', relation_name = 'hidden',
          valid_to = 'infinity', created_at = '294000-12-31 23:00' WHERE tenant = 2""");
    administrator.execute("ANALYZE");
    reader = cluster.connectAs(1, "reader");
    reader.execute("SET app.tenant = 1; SET convoy.verify_plans = on");
    administrator.execute("SET app.tenant = 1; SET convoy.verify_plans = on");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    reader.close();
    administrator.close();
    cluster.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("random.policyCount", 2 * POLICIES.size()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersIndependentlyOfHiddenRows(int seed) throws SQLException {
    Random random = new Random(seed);
    String policy = POLICIES.get(seed % POLICIES.size());
    for (String schema : SCHEMAS) {
      administrator.execute(
          "SET search_path = %s; ALTER POLICY visible ON notes USING (%s)"
              .formatted(schema, policy));
    }
    for (String template : QUERIES) {
      String query =
          VALUE_MARKER
              .matcher(template)
              .replaceAll(
                  marker -> selectItem(FAILING_VALUES, random).replace("#", marker.group(1)));
      // No error of a query with a side effect is confirmed by a second execution.
      String sql =
          random.nextInt(3) == 0
              ? query
              : "SELECT pg_cancel_backend(-1), * FROM (%s) result".formatted(query);
      String strategy = selectItem(STRATEGIES, random);
      reader.execute("SET convoy.subquery_strategy = " + strategy);
      // Only a query without a side effect reuses a whole plan, from its second execution on.
      boolean isReusable = sql.equals(query);
      if (isReusable) {
        // The node must not give the reader this plan, which has no policy.
        administrator.execute("SET convoy.subquery_strategy = " + strategy);
        for (int key : List.of(1, 2)) {
          var _ = queryOutcome(administrator, SCHEMAS.getLast(), sql, key);
        }
      }
      for (int key : isReusable || template.contains("?") ? List.of(1, 2, 3, 4) : List.of(0)) {
        assertThat(queryOutcome(reader, SCHEMAS.getLast(), sql, key))
            .as("policy %s, strategy %s, key %d: %s", policy, strategy, key, sql)
            .isEqualTo(queryOutcome(reader, SCHEMAS.getFirst(), sql, key))
            .noneMatch(row -> row.startsWith("error"));
      }
    }
  }

  private static String selectItem(List<String> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  private static List<String> queryOutcome(SqlClient client, String schema, String sql, int key)
      throws SQLException {
    client.execute("SET search_path = " + schema);
    try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
      if (sql.contains("?")) {
        statement.setInt(1, key);
      }
      try (ResultSet results = statement.executeQuery()) {
        return SqlClient.readRows(results).stream().sorted().toList();
      }
    } catch (SQLException failure) {
      return List.of("error " + failure.getSQLState() + ": " + failure.getMessage());
    }
  }
}

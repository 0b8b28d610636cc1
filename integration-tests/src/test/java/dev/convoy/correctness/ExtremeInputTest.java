package dev.convoy.correctness;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Small statements that could take much memory or time, on a node with a small heap. */
@Timeout(120)
final class ExtremeInputTest {
  private static TestCluster cluster;
  private SqlClient client;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2, "--memory", "768m");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connectClient() throws SQLException {
    client = new SqlClient(cluster.connect(1));
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  private static String joinItems(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(joining(", "));
  }

  @Test
  void acceptsManyColumnsAndConstantsOfLargeEnum() throws SQLException {
    String labels = joinItems(8000, "'postal_code_%06d'"::formatted);
    client.execute("CREATE TYPE postal_code AS ENUM (" + labels + ")");
    for (int table = 0; table < 20; table++) {
      client.execute(
          "CREATE TABLE routes%d (%s)"
              .formatted(table, joinItems(500, "stop%d postal_code"::formatted)));
    }
    client.execute("INSERT INTO routes0 (stop0) VALUES ('postal_code_007999')");
    assertThat(client.queryValue("SELECT count(*) FROM routes0 WHERE stop0 IN (" + labels + ")"))
        .isEqualTo("1");
  }

  @Test
  void limitsVersionsOfEnumThatColumnHistoriesKeep() throws SQLException {
    client.execute("CREATE TYPE part_code AS ENUM (" + joinItems(9000, "'%063d'"::formatted) + ")");
    client.execute("CREATE TABLE parts (id integer)");
    IntFunction<String> migration =
        "ALTER TYPE part_code ADD VALUE 'v%1$d'; ALTER TABLE parts ADD code%1$d part_code"
            ::formatted;
    // Each version counts 639 kB.
    for (int version = 0; version < 26; version++) {
      client.execute(migration.apply(version));
    }
    client.assertFails("54000", migration.apply(26));
    client.execute("ALTER TABLE parts ADD name text; DROP TABLE parts");
  }

  @Test
  void limitsDepthOfNewDocumentsLikeThatOfInput() throws SQLException {
    client.execute("CREATE TABLE trees (body jsonb)");
    client.execute(
        """
        INSERT INTO trees
        SELECT jsonb_set('{"a": 0}', '{a}', (repeat('[', 9999) || repeat(']', 9999))::jsonb)\
        """);
    assertThat(client.queryValue("SELECT body::text::jsonb = body FROM trees")).isEqualTo("t");
    client.assertFails("54001", "UPDATE trees SET body = jsonb_set('[0]', '{0}', body)");
    client.assertFails("54001", "UPDATE trees SET body = jsonb_insert('[0]', '{0}', body)");
    client.assertFails("54001", "UPDATE trees SET body = body || '[]'");
    client.assertFails("54001", "UPDATE trees SET body = jsonb_build_array(body)");
    assertThat(client.queryValue("SELECT jsonb_set('{}', '{a,b}', body) FROM trees"))
        .isEqualTo("{}");
  }

  @Test
  void scansOneWideValueAmongNulls() throws SQLException {
    client.execute(
        """
        CREATE TABLE notes AS
        SELECT i AS id, CASE i WHEN 5 THEN repeat('n', 2000000) END AS body
        FROM generate_series(1, 30000) i\
        """);
    assertThat(client.queryValue("SELECT count(body) FROM notes")).isEqualTo("1");
    assertThat(client.execute("UPDATE notes SET id = -id")).isEqualTo(30_000);
  }

  @Test
  void joinsElementsOfLargeArray() throws SQLException {
    client.execute(
        """
        CREATE TABLE crates AS SELECT generate_series(1, 30000) AS id;
        CREATE TABLE orders AS
        SELECT jsonb_agg(jsonb_build_array(i, repeat('c', 300))) AS lines
        FROM generate_series(1, 20000) i;
        SET statement_timeout = '30s'\
        """);
    assertThat(
            client.queryValue(
                """
                SELECT count(*)
                FROM orders, jsonb_array_elements(lines) line JOIN crates ON id = (line -> 0)::int\
                """))
        .isEqualTo("20000");
  }

  @Test
  void spillsJoinOfElementsThatCarryTheirArray() throws SQLException {
    client.execute(
        """
        CREATE TABLE bins AS SELECT generate_series(1, 30000) AS id;
        CREATE TABLE picks AS
        SELECT jsonb_agg(jsonb_build_array(i, repeat('c', 400))) AS lines
        FROM generate_series(1, 1000) i;
        ANALYZE bins, picks\
        """);
    assertThat(
            client.queryValue(
                """
                SELECT count(lines -> id)
                FROM picks, jsonb_array_elements(lines) line JOIN bins ON id = (line -> 0)::int\
                """))
        .isEqualTo("999");
  }

  /** The driver sends about 250 statements before each Sync, so each must be large. */
  @Test
  void runsBatchOfStatementsWithManyRows() throws SQLException {
    client.execute("CREATE TABLE grid (x integer, y integer)");
    executeBatch(
        "INSERT INTO grid VALUES (?, 0), " + joinItems(25_000, "(0, %d)"::formatted), 1, 250);
    assertThat(client.queryValue("SELECT count(*) FROM grid")).isEqualTo("6250250");
  }

  @Test
  void runsBatchOfStatementsWithWideResults() throws SQLException {
    client.execute("CREATE TABLE pages (body text)");
    executeBatch("INSERT INTO pages VALUES (repeat('p', ?))", 2_500_000, 250);
    assertThat(client.queryValue("SELECT count(*) FROM pages")).isEqualTo("250");
  }

  private void executeBatch(String sql, int parameter, int statementCount) throws SQLException {
    try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
      for (int index = 0; index < statementCount; index++) {
        statement.setInt(1, parameter);
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  @Test
  void finishesOrCancelsFunctionsOfTwoLongOperands() throws SQLException {
    client.execute(
        """
        CREATE TABLE operands AS
        SELECT jsonb_agg('a' || i) AS document, array_agg('b' || i) AS keys,
          repeat('a', 2000000)::bytea AS content, (repeat('a', 900000) || 'b')::bytea AS target,
          (repeat('b', 900000) || 'a')::bytea AS alphabet
        FROM generate_series(1, 200000) i\
        """);
    client.execute("SET statement_timeout = '20s'");
    assertThat(
            client.queryRows(
                """
                SELECT jsonb_array_length(document - keys) + position(target IN content)
                  + length(btrim(content, alphabet)) FROM operands\
                """))
        .containsExactly("200000");
    client.execute("SET statement_timeout = '500ms'");
    client.assertFails("57014", "SELECT document ?| keys FROM operands");
  }
}

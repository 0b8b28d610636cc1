package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Puts two calls of one sequence into each kind of statement, directly and in subqueries. Unless
 * both are nextval, the statement has PostgreSQL's rows and effect, or raises 0A000.
 */
final class SequenceCallPairTest {
  private static final String SCHEMA =
      """
      CREATE SEQUENCE paired_ids;
      CREATE TABLE paired_names (id int PRIMARY KEY, name text);
      INSERT INTO paired_names VALUES (1, 'paired_ids'), (2, 'paired_ids');
      CREATE TABLE paired_rows (id int PRIMARY KEY, code int UNIQUE, a bigint, b bigint);
      CREATE TABLE paired_defaults (a bigint, id bigint DEFAULT nextval('paired_ids'), b bigint)
      """;
  private static final String RESET =
      "DELETE FROM paired_rows WHERE id > 1; INSERT INTO paired_rows VALUES (1, 1) ON CONFLICT DO NOTHING; SELECT setval('paired_ids', 20)";
  private static final String NEXTVAL = "nextval('paired_ids')";
  private static final String CURRVAL = "currval('paired_ids')";
  private static final String COMPUTED_NAME = "(SELECT max(name) FROM paired_names)";
  private static final List<List<String>> PAIRS =
      List.of(
          List.of(NEXTVAL, CURRVAL),
          List.of(NEXTVAL, "lastval()"),
          List.of(NEXTVAL, "setval('paired_ids', 70)"),
          List.of(CURRVAL, "setval('paired_ids', 70)"),
          List.of("(SELECT last_value FROM paired_ids)", "setval('paired_ids', 70)"),
          List.of("setval(" + COMPUTED_NAME + ", 80)", "setval(" + COMPUTED_NAME + ", 70)"));
  private static final List<String> POSITIONS = List.of("%s", "(SELECT %s)");

  private static Connection convoy;
  private static Connection postgres;

  @BeforeAll
  static void createSchema() throws IOException, SQLException {
    convoy = TestCluster.getShared().connect(1);
    postgres = ReferenceServer.getShared().connect();
    for (Connection connection : List.of(convoy, postgres)) {
      assertThat(QueryOutcome.execute(connection, SCHEMA).getSqlState()).isEqualTo("00000");
    }
  }

  @AfterAll
  static void closeConnections() throws SQLException {
    convoy.close();
    postgres.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT %s, %s",
        "SELECT (SELECT %s * 1000 + %s)",
        "SELECT %s, %s FROM paired_names",
        "SELECT %s, %s FROM paired_names WHERE id = 1",
        "SELECT %s, coalesce(%s, (SELECT max(id) FROM paired_names))",
        "SELECT CASE WHEN %s > 0 THEN %s END",
        "SELECT * FROM (SELECT %s AS a, %s AS b) calls",
        "SELECT a, %2$s FROM (SELECT %1$s AS a) calls",
        "SELECT * FROM (SELECT %s AS a) x, (SELECT %s AS b) y",
        "SELECT 1, %s UNION ALL SELECT 2, %s",
        "WITH calls AS (SELECT %s AS a) SELECT a, %s FROM calls",
        "SELECT %2$s FROM paired_names WHERE id = 1 AND %1$s > 0",
        "VALUES (%s), (%s)",
        "INSERT INTO paired_rows VALUES (2, 2, %s, %s) RETURNING *",
        "INSERT INTO paired_rows SELECT 2, 2, %s, %s RETURNING *",
        "INSERT INTO paired_rows VALUES (2, 2, %s) RETURNING a, %s",
        "INSERT INTO paired_rows VALUES (2, 2, %s) ON CONFLICT DO NOTHING RETURNING a, %s",
        "INSERT INTO paired_rows VALUES (1, 2, %s) ON CONFLICT (id) DO UPDATE SET a = excluded.a, b = %s RETURNING a, b",
        "INSERT INTO paired_defaults (a, b) VALUES (%s, %s) RETURNING *",
        "UPDATE paired_rows SET a = %s, b = %s WHERE id = 1 RETURNING *",
        "UPDATE paired_rows SET a = %s WHERE id = 1 RETURNING a, %s"
      })
  void answersAsPostgresOrRefuses(String template) {
    List<String> differences = new ArrayList<>();
    for (String sql : listStatements(template)) {
      List<QueryOutcome> actual = executeWithEffect(convoy, sql);
      if (!actual.getFirst().getSqlState().equals("0A000")) {
        List<QueryOutcome> expected = executeWithEffect(postgres, sql);
        for (int index = 0; index < expected.size(); index++) {
          if (!actual.get(index).isEquivalent(expected.get(index))) {
            differences.add(sql + "\n" + actual.get(index).describeDifference(expected.get(index)));
          }
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT %s, (SELECT %s)",
        "SELECT %s, coalesce(%s, (SELECT max(id) FROM paired_names))",
        "INSERT INTO paired_rows SELECT 2, 2, %s, %s RETURNING a, b",
        "INSERT INTO paired_rows VALUES (2, 2, %s) RETURNING a, %s"
      })
  void readsTheValueOfItsRow(String template) {
    assertThat(executeWithEffect(convoy, template.formatted(NEXTVAL, CURRVAL)).getFirst().rows())
        .containsExactly("22\t22");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT currval('paired_ids'))",
        "(SELECT lastval())",
        "(SELECT last_value FROM paired_ids)"
      })
  void readsBeforeAndAfterADefault(String subquery) {
    String sql =
        "INSERT INTO paired_defaults (a, b) VALUES (%1$s, %1$s) RETURNING *".formatted(subquery);
    assertThat(executeWithEffect(convoy, sql).getFirst().rows()).containsExactly("21\t22\t22");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(22 IN (SELECT currval('paired_ids')))::integer",
        "(WITH calls AS MATERIALIZED (SELECT lastval() AS a) SELECT a FROM calls)"
      })
  void refusesAReadThatCannotFollowADefault(String value) {
    String sql = "INSERT INTO paired_defaults (b) VALUES (" + value + ")";
    assertThat(executeWithEffect(convoy, sql).getFirst().getSqlState()).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO paired_defaults (a, b) VALUES (%1$s, %1$s), ((SELECT %1$s), %1$s) RETURNING *",
        "SELECT %1$s, (SELECT %1$s + 0 * id) FROM paired_names",
        "SELECT %1$s, (SELECT (SELECT %1$s))"
      })
  void returnsDistinctValuesInAnyOrder(String template) {
    List<String> rows = executeWithEffect(convoy, template.formatted(NEXTVAL)).getFirst().rows();
    assertThat(String.join("\t", rows).split("\t")).hasSizeGreaterThan(1).doesNotHaveDuplicates();
  }

  /** PostgreSQL merges the source into the row, and so reads the position after the default. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH v AS (SELECT (%s)) INSERT INTO paired_defaults (b) SELECT * FROM v",
        "INSERT INTO paired_defaults (b) SELECT * FROM (SELECT (%s) + 1) v"
      })
  void refusesAPositionThatTheSourceReadsBesideADefault(String template) {
    String sql = template.formatted("SELECT last_value FROM paired_ids");
    assertThat(executeWithEffect(convoy, sql).getFirst().getSqlState()).isEqualTo("0A000");
  }

  private static List<String> listStatements(String template) {
    List<String> statements = new ArrayList<>();
    for (List<String> pair : PAIRS) {
      for (List<String> calls : List.of(pair, pair.reversed())) {
        for (String first : POSITIONS) {
          for (String second : POSITIONS) {
            statements.add(
                template.formatted(first.formatted(calls.get(0)), second.formatted(calls.get(1))));
          }
        }
      }
    }
    return statements;
  }

  /** Returns the statement's rows, and the session's value after it. */
  private static List<QueryOutcome> executeWithEffect(Connection connection, String sql) {
    assertThat(QueryOutcome.execute(connection, RESET + "; SELECT " + NEXTVAL).getSqlState())
        .isEqualTo("00000");
    return List.of(
        QueryOutcome.execute(connection, sql).sortRows(),
        QueryOutcome.execute(connection, "SELECT " + CURRVAL));
  }
}

package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.Resources;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What PostgreSQL accepts either runs or is refused with 0A000. */
final class DialectTest {
  private static final String SUCCESS = "00000";
  private static final String UNSUPPORTED = "0A000";
  private static final String SYNTAX_ERROR = "42601";

  private static TestCluster cluster;
  private static Connection convoy;
  private static Connection reference;

  @BeforeAll
  static void createObjects() throws SQLException, IOException {
    cluster = new TestCluster(1, 1, "--replicas", "1");
    convoy = cluster.connect(1);
    reference = ReferenceServer.getShared().connect();
    new SqlClient(reference).execute("CREATE SCHEMA dialect; SET search_path = dialect");
    for (Connection connection : List.of(convoy, reference)) {
      new SqlClient(connection)
          .execute(
              """
          CREATE TABLE t (a integer PRIMARY KEY, b text, r integer[]);
          CREATE TABLE u (a integer, b text);
          CREATE VIEW v AS SELECT a FROM u;
          CREATE ROLE probe_role
          """);
    }
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    reference.close();
    convoy.close();
    cluster.close();
  }

  @Test
  void runsOrRefusesEveryStatement() throws SQLException {
    List<String> mismatches = new ArrayList<>();
    for (String sql : Resources.readText("/dialect/statements.txt").lines().toList()) {
      String expected = runProbe(reference, sql);
      String actual = runProbe(convoy, sql);
      assertThat(expected).as(sql).isNotEqualTo(SYNTAX_ERROR);
      if (!List.of(SUCCESS, UNSUPPORTED, expected).contains(actual)) {
        mismatches.add(actual + " for " + sql);
      }
    }
    assertThat(mismatches).isEmpty();
  }

  @Test
  void resolvesOrRefusesEveryBuiltInObject() throws SQLException {
    List<String> scripts = List.of(Resources.readText("/dialect/catalog_probes.sql").split(";\n"));
    SqlClient catalog = new SqlClient(reference);
    assumeThat(catalog.queryValue("SHOW server_version"))
        .as("later versions have more objects")
        .startsWith("15.");
    catalog.execute(scripts.getFirst());
    List<String> probes = new ArrayList<>();
    for (String query : scripts.subList(1, scripts.size())) {
      probes.addAll(catalog.queryRows(query));
    }
    List<String> mismatches = new ArrayList<>();
    for (String sql : probes) {
      String actual = runProbe(convoy, sql);
      if (!List.of(SUCCESS, UNSUPPORTED).contains(actual)
          && runProbe(reference, sql).equals(SUCCESS)) {
        mismatches.add(actual + " for " + sql);
      }
    }
    assertThat(probes).hasSizeGreaterThan(6000);
    assertThat(mismatches).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a * > 1 FROM t",
        "SELECT a, FROM t",
        "SELECT a FROM t WERE a = 1",
        "UPDATE t a = 1",
        "COMMIT AND",
        "CREATE TABEL x ()"
      })
  void reportsMistakesAsSyntaxErrors(String sql) throws SQLException {
    assertThat(runProbe(convoy, sql)).isEqualTo(SYNTAX_ERROR);
  }

  /** Returns the SQLSTATE of {@code sql}, and undoes its effects. */
  private static String runProbe(Connection connection, String sql) throws SQLException {
    new SqlClient(connection).execute("BEGIN");
    String state = QueryOutcome.execute(connection, sql).getSqlState();
    new SqlClient(connection).execute("ROLLBACK");
    return state;
  }
}

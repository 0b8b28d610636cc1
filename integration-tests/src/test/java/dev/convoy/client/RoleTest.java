package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.InputStream;
import java.net.URI;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test has a new role, which connects to another node than the administrator. */
class RoleTest {
  private static final AtomicInteger LAST_ROLE_NUMBER = new AtomicInteger();

  private final TestCluster cluster = TestCluster.getShared();
  private final String role = "role_test_" + LAST_ROLE_NUMBER.incrementAndGet();
  private final String table = role + "_rows";
  private SqlClient administrator;
  private SqlClient user;

  @BeforeEach
  void createRole() throws SQLException {
    administrator = new SqlClient(cluster.connect(1));
    administrator.execute(
        "CREATE USER %s IN ROLE pg_write_all_data; CREATE TABLE %s AS SELECT 1 AS id"
            .formatted(role, table));
    user = connectUser();
  }

  @AfterEach
  void dropRole() throws SQLException {
    user.close();
    administrator.execute("DROP TABLE %s; DROP ROLE IF EXISTS %s".formatted(table, role));
    administrator.close();
  }

  @Test
  void cannotUndoItsOwnDrop() throws SQLException {
    user.execute("BEGIN; ALTER ROLE " + role + " SET timezone = 'UTC'");
    administrator.execute("DROP ROLE " + role);
    user.assertFails("40001", "COMMIT");
    assertThatThrownBy(this::connectUser).hasMessageContaining("does not exist");
  }

  @Test
  void takesItsSearchPathFromItsDefaultsOrTheStartupPacket() throws SQLException {
    user.execute("ALTER ROLE " + role + " SET search_path = staging");
    try (SqlClient session = connectUser()) {
      session.assertFails("42P01", "DELETE FROM " + table);
    }
    String url = cluster.getJdbcUrl(1);
    Properties properties = new Properties();
    properties.putAll(Map.of("user", "convoy", "currentSchema", "staging"));
    try (SqlClient session = new SqlClient(DriverManager.getConnection(url, properties))) {
      session.assertFails("42P01", "DELETE FROM " + table);
    }
    properties.put("currentSchema", "staging public");
    assertThatThrownBy(() -> DriverManager.getConnection(url, properties))
        .hasMessageContaining("list syntax is invalid");
  }

  @Test
  void resolvesTheLiteralOfAViewByTheSearchPathOfItsCreation() throws SQLException {
    administrator.execute(
        "BEGIN; SET search_path = public, information_schema; CREATE VIEW "
            + role
            + " AS SELECT 'tables'::regclass; RESET search_path");
    assertThat(administrator.queryValue("TABLE " + role)).isEqualTo("information_schema.tables");
    administrator.execute("ROLLBACK");
  }

  @Test
  void cannotUndoARevoke() throws SQLException {
    user.execute("BEGIN; ALTER ROLE " + role + " PASSWORD 'new'");
    administrator.execute("REVOKE pg_write_all_data FROM " + role);
    user.assertFails("40001", "COMMIT");
    user.assertFails("42501", "DELETE FROM " + table);
  }

  @Test
  void losesPrivilegesWithinARepeatableReadTransaction() throws SQLException {
    user.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE " + table + "; SAVEPOINT s");
    administrator.execute("REVOKE pg_write_all_data FROM " + role);
    user.assertFails("42501", "INSERT INTO " + table + " VALUES (2)");
    administrator.execute("DROP ROLE " + role);
    user.assertFails("28000", "ROLLBACK TO s; INSERT INTO " + table + " VALUES (2)");
  }

  @Test
  void commitsNoRoleChangeOfAFormerSuperuser() throws SQLException {
    administrator.execute("ALTER ROLE " + role + " SUPERUSER");
    user.execute("BEGIN; CREATE USER role_test_successor SUPERUSER");
    administrator.execute("ALTER ROLE " + role + " NOSUPERUSER");
    user.assertFails("40001", "COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PASSWORD hunter2",
        "PASWORD 'hunter2'",
        "PASWORD hunter2",
        "IDENTIFIED BY 'hunter2'",
        "PASSWORD \"hunter2\"",
        "'hunter2'"
      })
  void logsNoMistypedPassword(String clause) throws Exception {
    administrator.assertFails("42601", "ALTER USER " + role + " " + clause);
    String url =
        "http://127.0.0.1:%d/query/%s"
            .formatted(
                cluster.getHttpPort(1),
                administrator.queryValue("SELECT query_id FROM convoy.last_query"));
    try (InputStream page = URI.create(url).toURL().openStream()) {
      assertThat(new String(page.readAllBytes(), UTF_8))
          .contains(role, "42601")
          .doesNotContain("hunter2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\\u200Bb", "a\\u1D2C", "a\\uFA70", "\\u00AD", "\\u2168\\u00AD"})
  void preparesAPasswordAsLibpqDoes(String escapedPassword) throws SQLException {
    administrator.execute("ALTER ROLE " + role + " PASSWORD E'" + escapedPassword + "'");
    String command =
        "LC_ALL=C.UTF-8; PGPASSWORD=$(printf '%s') psql -XAtw -U %s -c 'SELECT 1'"
            .formatted(escapedPassword, role);
    assertThat(
            CommandResult.run(cluster.getClientEnvironment(), List.of("bash", "-c", command))
                .getCheckedOutput())
        .isEqualTo("1\n");
  }

  @Test
  void doesNotBecomeALaterRoleOfTheSameName() throws SQLException {
    administrator.execute("DROP ROLE %s; CREATE USER %s SUPERUSER".formatted(role, role));
    user.assertFails("28000", "TABLE " + table);
  }

  @Test
  void canOnlyLowerTheLimitsOfTheAdministrator() throws SQLException {
    user.execute("ALTER ROLE CURRENT_USER SET statement_timeout = '1h'");
    administrator.execute(
        "ALTER ROLE %s SET statement_timeout = '1min'; ALTER ROLE %s SET convoy.query_memory_limit = '64MB'"
            .formatted(role, role));
    try (SqlClient limited = connectUser()) {
      assertThat(limited.queryValue("SHOW statement_timeout")).isEqualTo("1min");
      for (String assignment :
          List.of(
              "statement_timeout = 0",
              "statement_timeout = '61s'",
              "convoy.query_memory_limit = '1GB'",
              "convoy.memo_task_budget = 2000000000",
              "convoy.cost_noise_seed = 1",
              "convoy.replan_row_count = 1",
              "convoy.false_distinct_count = 1")) {
        limited.assertFails("42501", "SET " + assignment);
        limited.assertFails("42501", "ALTER ROLE " + role + " SET " + assignment);
      }
      limited.execute("SET statement_timeout = '30s'; ALTER ROLE " + role + " RESET ALL");
    }
    try (SqlClient limited = connectUser()) {
      assertThat(limited.queryValue("SHOW statement_timeout")).isEqualTo("1min");
    }
    assertThatThrownBy(() -> cluster.connectAs(2, role + "&options=-cstatement_timeout%3D0"))
        .hasMessageContaining("the role's limit is 1min");
  }

  @Test
  void limitsConnectionsAcrossNodes() throws SQLException {
    administrator.execute("ALTER ROLE " + role + " CONNECTION LIMIT 2");
    try (SqlClient second = cluster.connectAs(3, role)) {
      assertThatThrownBy(() -> cluster.connectAs(1, role))
          .hasMessageContaining("too many connections for role");
      second.assertFails("42501", "ALTER ROLE " + role + " CONNECTION LIMIT -1");
    }
  }

  @Test
  void refusesAnExpiredRole() throws SQLException {
    administrator.execute("ALTER ROLE " + role + " VALID UNTIL '2020-01-01'");
    assertThatThrownBy(this::connectUser).hasMessageContaining("may not log in");
    administrator.execute("ALTER ROLE " + role + " VALID UNTIL 'infinity'");
    connectUser().close();
  }

  private SqlClient connectUser() throws SQLException {
    return cluster.connectAs(2, role);
  }
}

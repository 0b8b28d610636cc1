package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A role's code runs with that role's privileges, whoever causes it to run. */
final class ExecutingRoleTest {
  private static TestCluster cluster;
  private static SqlClient administrator;
  private static SqlClient analyst;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(1, 2);
    administrator = cluster.connectAs(1, "convoy");
    administrator.execute(
        """
        CREATE USER analyst; GRANT CREATE ON SCHEMA public TO analyst;
        CREATE SEQUENCE invoice_numbers;
        CREATE SCHEMA closed; CREATE TABLE closed.rates AS SELECT 5 AS rate;
        GRANT SELECT ON closed.rates TO analyst;
        CREATE TABLE wages (id integer PRIMARY KEY, wage integer); INSERT INTO wages VALUES (1, 9)""");
    administrator.execute("CREATE INDEX wages_by_wage ON wages (wage)");
    analyst = cluster.connectAs(1, "analyst");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    analyst.close();
    administrator.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT setval('invoice_numbers', 500)",
        "SELECT convoy_retain_snapshot(77)::integer",
        "SELECT rate FROM closed.rates",
        "SELECT wage FROM convoy_index.wages_by_wage"
      })
  void refusesInARefreshWhatTheOwnerMayNotDo(String body) throws SQLException {
    String define = "CREATE OR REPLACE FUNCTION compute() RETURNS bigint LANGUAGE sql AS $$%s$$";
    analyst.execute("DROP MATERIALIZED VIEW IF EXISTS computed; " + define.formatted("SELECT 1"));
    analyst.execute("CREATE MATERIALIZED VIEW computed AS SELECT compute()");
    analyst.execute("SET check_function_bodies = off; " + define.formatted(body));
    administrator.assertFails("42501", "REFRESH MATERIALIZED VIEW computed");
  }

  @Test
  void showsARefreshOnlyWhatTheOwnerSees() throws SQLException {
    analyst.execute(
        """
        CREATE MATERIALIZED VIEW seen AS
        SELECT current_user::text, count(*) FROM pg_stat_activity WHERE usename = 'convoy' WITH NO DATA""");
    administrator.execute(
        "BEGIN; REFRESH MATERIALIZED VIEW seen; SELECT nextval('invoice_numbers'); COMMIT");
    assertThat(analyst.queryValue("TABLE seen")).isEqualTo("analyst|0");
  }

  @Test
  void runsTheFunctionOfAPolicyBelowAViewAsTheReader() throws SQLException {
    administrator.execute(
        """
        CREATE ROLE publisher; GRANT CREATE ON SCHEMA public TO publisher;
        CREATE TABLE depot_users (depot integer, user_name text);
        INSERT INTO depot_users VALUES (1, 'analyst'), (2, 'other');
        ALTER TABLE depot_users ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own_depots ON depot_users USING (user_name = current_user);
        CREATE POLICY all_depots ON depot_users TO publisher USING (true);
        CREATE FUNCTION has_depot(id integer) RETURNS boolean STABLE LANGUAGE sql
        RETURN EXISTS (SELECT FROM depot_users WHERE depot = id);
        CREATE TABLE stock AS SELECT generate_series(1, 2) AS depot;
        ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
        CREATE POLICY by_depot ON stock USING (has_depot(depot));
        GRANT SELECT ON depot_users, stock TO publisher; GRANT SELECT ON depot_users TO analyst;
        SET ROLE publisher; CREATE VIEW published_stock AS TABLE stock;
        GRANT SELECT ON published_stock TO analyst; RESET ROLE""");
    assertThat(analyst.queryRows("TABLE published_stock")).containsExactly("1");
    administrator.execute("REVOKE SELECT ON depot_users FROM analyst");
    analyst.assertFails("42501", "TABLE published_stock");
  }
}

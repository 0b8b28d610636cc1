package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Has its own cluster, because it changes what all roles may do. Anna and Ben are members of the
 * group analysts.
 */
class PrivilegeTest {
  private static TestCluster cluster;

  private SqlClient administrator;
  private SqlClient anna;
  private SqlClient ben;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createRoles() throws SQLException {
    administrator = cluster.connectAs(1, "convoy");
    administrator.execute(
        """
        CREATE ROLE analysts NOLOGIN; CREATE USER anna IN ROLE analysts; CREATE USER ben; GRANT analysts TO ben;
        CREATE TABLE invoices (id integer PRIMARY KEY, amount integer); INSERT INTO invoices VALUES (1, 10)""");
    anna = cluster.connectAs(1, "anna");
    ben = cluster.connectAs(1, "ben");
  }

  @AfterEach
  void dropRoles() throws SQLException {
    anna.close();
    ben.close();
    administrator.execute(
        "DROP OWNED BY anna, ben, analysts, convoy; DROP ROLE analysts, anna, ben");
    administrator.close();
  }

  @Test
  void deniesEveryUseOfATableUntilItIsGranted() {
    for (String sql :
        List.of(
            "TABLE invoices",
            "SELECT 1 WHERE false AND EXISTS (TABLE invoices)",
            "EXPLAIN TABLE invoices",
            "COPY invoices TO STDOUT",
            "COPY invoices FROM STDIN",
            "PREPARE p AS TABLE invoices; EXECUTE p",
            "CREATE TEMP TABLE t AS TABLE invoices",
            "INSERT INTO invoices VALUES (2, 2)",
            "UPDATE invoices SET amount = 0",
            "DELETE FROM invoices",
            "TRUNCATE invoices",
            "DROP TABLE invoices",
            "ALTER TABLE invoices RENAME TO mine",
            "ALTER TABLE invoices OWNER TO anna",
            "GRANT SELECT ON invoices TO anna",
            "GRANT pg_read_all_data TO anna",
            "GRANT CREATE ON SCHEMA public TO anna",
            "REASSIGN OWNED BY convoy TO anna",
            "DROP OWNED BY convoy",
            "ALTER DEFAULT PRIVILEGES FOR ROLE convoy GRANT SELECT ON TABLES TO anna",
            "CREATE TABLE t (a integer)",
            "CREATE VIEW v AS SELECT 1",
            "ALTER ROLE ALL SET jit = on")) {
      anna.assertFails("42501", sql);
    }
  }

  @Test
  void grantsAndRevokesThroughGroups() throws SQLException {
    String query =
        "SELECT has_table_privilege('invoices', 'SELECT'), has_table_privilege('invoices', 'delete'), (SELECT count(*) FROM information_schema.tables WHERE table_schema = 'public')";
    assertThat(anna.queryValue(query)).isEqualTo("f|f|0");
    administrator.execute(
        "GRANT USAGE ON SCHEMA public TO analysts; GRANT SELECT ON ALL TABLES IN SCHEMA public TO analysts");
    assertThat(anna.queryValue("TABLE invoices")).isEqualTo("1|10");
    assertThat(anna.queryValue(query)).isEqualTo("t|f|1");
    assertThat(
            anna.queryValue(
                "SELECT relacl FROM pg_class WHERE relkind = 'r' AND relnamespace = 2200 AND has_table_privilege(oid, 'SELECT')"))
        .isEqualTo("{convoy=arwdDxt/convoy,analysts=r/convoy}");
    assertThat(
            anna.queryRows(
                "SELECT privilege_type FROM information_schema.role_table_grants WHERE grantee = 'analysts'"))
        .containsExactly("SELECT");
    administrator.assertFails("0LP01", "GRANT anna TO analysts");
    administrator.assertFails("2BP01", "DROP ROLE analysts");
    administrator.execute("REVOKE analysts FROM anna");
    anna.assertFails("42501", "TABLE invoices");
    ben.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE invoices");
    administrator.execute("REVOKE ALL ON invoices FROM analysts");
    ben.assertFails("42501", "TABLE invoices");
  }

  @Test
  void requiresSelectForAWriteThatReadsItsTarget() throws SQLException {
    administrator.execute("GRANT INSERT, UPDATE, DELETE ON invoices TO anna");
    anna.execute("INSERT INTO invoices VALUES (2, 20); UPDATE invoices SET amount = 0");
    for (String sql :
        List.of(
            "UPDATE invoices SET amount = 1 / amount",
            "DELETE FROM invoices WHERE amount > 5",
            "DELETE FROM invoices RETURNING *",
            "INSERT INTO invoices VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = invoices.amount")) {
      anna.assertFails("42501", sql);
    }
    assertThat(anna.execute("DELETE FROM invoices")).isEqualTo(2);
  }

  @Test
  void readsAViewWithThePrivilegesOfItsOwner() throws SQLException {
    administrator.execute(
        "CREATE VIEW totals AS SELECT sum(amount) FROM invoices; GRANT SELECT ON totals TO anna; GRANT CREATE ON SCHEMA public TO anna");
    anna.execute(
        "CREATE TEMP TABLE invoices AS SELECT 7 AS amount; CREATE VIEW leak AS TABLE public.invoices; CREATE VIEW shared AS TABLE totals; GRANT SELECT ON shared TO PUBLIC");
    assertThat(anna.queryValue("SELECT * FROM totals, invoices")).isEqualTo("10|7");
    anna.assertFails("42501", "TABLE leak");
    administrator.assertFails("42501", "TABLE leak");
    anna.assertFails(
        "42501",
        "CREATE OR REPLACE VIEW totals AS SELECT amount::bigint AS sum FROM public.invoices");
    anna.assertFails("42501", "DROP VIEW totals CASCADE");
    anna.execute("DROP TABLE invoices CASCADE");
    assertThat(ben.queryValue("TABLE shared")).isEqualTo("10");
    administrator.execute("REVOKE SELECT ON totals FROM anna");
    ben.assertFails("42501", "TABLE shared");
  }

  @Test
  void requiresThePrivilegeOfEachMergeAction() throws SQLException {
    String merge = "MERGE INTO invoices USING (VALUES (1)) s (id) ON false WHEN ";
    Map<String, String> clausesByPrivilege =
        Map.of(
            "INSERT", "NOT MATCHED AND false THEN INSERT DEFAULT VALUES",
            "UPDATE", "MATCHED THEN UPDATE SET amount = 0",
            "DELETE", "MATCHED THEN DELETE");
    for (Map.Entry<String, String> clause : clausesByPrivilege.entrySet()) {
      for (String missing : List.of("SELECT", clause.getKey())) {
        administrator.execute(
            "GRANT ALL ON invoices TO anna; REVOKE " + missing + " ON invoices FROM anna");
        anna.assertFails("42501", merge + clause.getValue());
      }
      administrator.execute(
          "REVOKE ALL ON invoices FROM anna; GRANT SELECT, "
              + clause.getKey()
              + " ON invoices TO anna");
      anna.execute(merge + clause.getValue());
    }
    ben.execute("CREATE TEMP TABLE amounts (amount bigint)");
    ben.assertFails(
        "42501",
        "MERGE INTO amounts USING invoices i ON false WHEN NOT MATCHED THEN INSERT VALUES (i.amount)");
  }

  @Test
  void keepsTheOwnerAndThePrivilegesWithATable() throws SQLException {
    administrator.execute("GRANT pg_write_all_data TO anna");
    anna.assertFails("42501", "DROP TABLE invoices");
    anna.execute("CREATE TABLE IF NOT EXISTS invoices (id integer)");
    anna.assertFails("42501", "DROP TABLE invoices");
    anna.execute(
        "CREATE TABLE draft (id integer); GRANT SELECT ON draft TO ben; TRUNCATE draft; ALTER TABLE draft ADD note text; ALTER TABLE draft RENAME TO report");
    assertThat(ben.queryRows("TABLE report")).isEmpty();
    assertThat(ben.queryValue("SELECT tableowner FROM pg_tables WHERE tablename = 'report'"))
        .isEqualTo("anna");
    anna.execute("DROP TABLE report; CREATE TABLE report (id integer)");
    ben.assertFails("42501", "TABLE report");
    anna.execute("ALTER TABLE report OWNER TO analysts");
    ben.execute("DROP TABLE report");
  }

  @Test
  void appliesDefaultPrivilegesAndSettings() throws SQLException {
    administrator.execute(
        "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO analysts; CREATE TABLE later AS SELECT 1");
    assertThat(anna.queryValue("TABLE later")).isEqualTo("1");
    for (String target : List.of("ROLE ALL", "DATABASE convoy", "SYSTEM")) {
      administrator.execute("ALTER " + target + " SET statement_timeout = '2min'");
      try (SqlClient client = cluster.connectAs(1, "anna")) {
        assertThat(client.queryValue("SHOW statement_timeout")).isEqualTo("2min");
        client.assertFails("42501", "SET statement_timeout = 0");
      }
      administrator.execute("ALTER " + target + " RESET ALL");
    }
  }

  @Test
  void keepsTemporaryTablesPrivateToTheirSession() throws SQLException {
    anna.execute(
        "CREATE TEMP TABLE scratch (id integer PRIMARY KEY); INSERT INTO scratch VALUES (1); ALTER TABLE scratch ADD note text DEFAULT 'a'; ANALYZE scratch");
    administrator.assertFails("42P01", "TABLE scratch");
    ben.execute("CREATE TEMPORARY TABLE scratch AS SELECT 2");
    assertThat(anna.queryValue("TABLE pg_temp.scratch")).isEqualTo("1|a");
    assertThat(
            ben.queryValue("SELECT relpersistence FROM pg_class WHERE oid = 'scratch'::regclass"))
        .isEqualTo("t");
    anna.assertFails("0A000", "CREATE VIEW v AS TABLE scratch");
    anna.execute(
        "BEGIN; CREATE TEMP TABLE brief ON COMMIT DROP AS TABLE scratch; TABLE brief; COMMIT");
    anna.assertFails("42P01", "TABLE brief");
    anna.execute("DISCARD TEMP");
    anna.assertFails("42P01", "TABLE scratch");
    assertThat(ben.queryValue("TABLE scratch")).isEqualTo("2");
  }

  @Test
  @Timeout(60)
  void dropsTheTemporaryTablesOfAnEndedSession() throws Exception {
    anna.execute("CREATE TEMP TABLE orphan (id integer)");
    String query = "SELECT node_id FROM convoy.temporary_tables WHERE name = 'orphan'";
    assertThat(administrator.queryValue(query)).isEqualTo("1");
    assertThat(ben.queryRows(query)).isEmpty();
    anna.close();
    while (!administrator.queryRows(query).isEmpty()) {
      Thread.sleep(20);
    }
  }

  @Test
  void protectsIndexesAsTheirTables() throws SQLException {
    administrator.execute(
        "CREATE INDEX by_amount ON invoices (amount); GRANT ALL ON invoices TO anna");
    for (String sql :
        List.of(
            "TABLE convoy_index.by_amount",
            "DROP INDEX by_amount",
            "CREATE INDEX ON invoices (id)")) {
      anna.assertFails("42501", sql);
    }
    for (SqlClient client : List.of(anna, ben)) {
      client.execute("CREATE TEMP TABLE scratch (id integer); CREATE INDEX by_id ON scratch (id)");
    }
  }
}

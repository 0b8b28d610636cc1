package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Row policies and column privileges with several sessions, reused plans, backup and import. */
@Timeout(300)
final class RowSecurityTest {
  private static final String DEFINITIONS =
      """
      CREATE ROLE portal LOGIN;
      CREATE SCHEMA shop;
      CREATE TABLE shop.orders (id integer PRIMARY KEY, customer integer, placed date);
      CREATE TABLE shop.blocked (id integer);
      INSERT INTO shop.orders SELECT n, n % 100, '2020-01-01' FROM generate_series(1, 200) n;
      CREATE INDEX ON shop.orders (customer) INCLUDE (id);
      GRANT USAGE ON SCHEMA shop TO portal;
      GRANT ALL ON shop.orders TO portal;
      GRANT SELECT (id) ON shop.blocked TO portal;
      ALTER ROLE portal SET shop.customer = 7;
      CREATE VIEW shop.ids WITH (security_barrier) AS SELECT id FROM shop.orders;
      CREATE POLICY own ON shop.orders USING (customer = current_setting('shop.customer')::integer)""";
  private static final String ENABLE =
      "ALTER TABLE shop.orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY";
  private static final String RESTRICTION =
      """
      INSERT INTO shop.blocked VALUES (107);
      CREATE POLICY "Not blocked" ON shop.orders AS RESTRICTIVE FOR SELECT TO portal
      USING (NOT EXISTS (SELECT 1 FROM shop.blocked b WHERE b.id = orders.id))""";
  private static final String ORDER_IDS = "SELECT id FROM shop.orders ORDER BY id";

  private static TestCluster cluster;
  private SqlClient administrator;
  private SqlClient portal;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(3, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createOrders() throws SQLException {
    administrator = cluster.connectAs(1, "convoy");
    administrator.execute(DEFINITIONS);
    portal = cluster.connectAs(1, "portal");
  }

  @AfterEach
  void clearCluster() throws SQLException {
    portal.close();
    TransferCommands.clearCluster(administrator);
    administrator.close();
  }

  private static List<String> findOrder(SqlClient client, int id) throws SQLException {
    try (PreparedStatement query =
        client
            .connection()
            .prepareStatement(
                "SELECT a.id FROM shop.orders a JOIN shop.orders b USING (id) WHERE a.id = ?")) {
      query.setInt(1, id);
      return SqlClient.readRows(query.executeQuery());
    }
  }

  @Test
  void sharesNoPlanOrResultBetweenRolesAndCustomers() throws SQLException {
    for (int id = 1; id < 5; id++) {
      assertThat(findOrder(portal, id)).hasSize(1);
    }
    administrator.execute(ENABLE);
    for (int customer = 1; customer < 10; customer++) {
      portal.execute("SELECT set_config('shop.customer', '" + customer + "', false)");
      assertThat(findOrder(administrator, 50)).hasSize(1);
      assertThat(findOrder(portal, 50)).isEmpty();
      assertThat(findOrder(portal, customer)).hasSize(1);
      assertThat(administrator.queryRows(ORDER_IDS)).hasSize(200);
      assertThat(portal.queryRows(ORDER_IDS)).containsExactly("" + customer, "10" + customer);
    }
    administrator.execute(
        "ALTER POLICY own ON shop.orders USING (customer = 50 AND current_user = 'portal')");
    assertThat(findOrder(portal, 9)).isEmpty();
    assertThat(findOrder(portal, 50)).hasSize(1);
    administrator.execute(
        "REVOKE ALL ON shop.orders FROM portal; GRANT SELECT (customer) ON shop.orders TO portal");
    assertThatThrownBy(() -> findOrder(portal, 50)).hasMessageContaining("permission denied");
  }

  @Test
  void appliesThePoliciesOfASubqueryToReusedPlans() throws SQLException {
    administrator.execute(ENABLE + "; GRANT SELECT ON shop.blocked TO portal;" + RESTRICTION);
    for (int execution = 0; execution < 3; execution++) {
      assertThat(findOrder(portal, 107)).isEmpty();
    }
    administrator.execute("ALTER TABLE shop.blocked ENABLE ROW LEVEL SECURITY");
    assertThat(findOrder(portal, 107)).hasSize(1);
    for (String change :
        List.of(
            "blocked RENAME TO other",
            "blocked RENAME id TO other",
            "blocked ALTER id TYPE text",
            "orders SET SCHEMA public")) {
      administrator.assertFails("0A000", "ALTER TABLE shop." + change);
    }
  }

  @Test
  void checksPreparedWritesBatchesAndCopy() throws SQLException, IOException {
    try (PreparedStatement delete =
            portal.connection().prepareStatement("DELETE FROM shop.orders WHERE id = ?");
        PreparedStatement insert =
            portal.connection().prepareStatement("INSERT INTO shop.orders VALUES (?, ?)")) {
      delete.setInt(1, 200);
      assertThat(delete.executeUpdate()).isEqualTo(1);
      administrator.execute(ENABLE);
      for (int id = 7; id < 10; id++) {
        delete.setInt(1, id);
        delete.addBatch();
        insert.setInt(1, 300 + id);
        insert.setInt(2, id);
        insert.addBatch();
      }
      assertThat(delete.executeBatch()).containsExactly(1, 0, 0);
      assertThatThrownBy(insert::executeBatch).hasMessageContaining("row-level security");
    }
    assertThat(portal.assertFails("23505", "INSERT INTO shop.orders VALUES (155, 7)"))
        .doesNotContain("155");
    CopyManager copy = portal.connection().unwrap(PGConnection.class).getCopyAPI();
    StringWriter output = new StringWriter();
    copy.copyOut("COPY shop.orders (id) TO STDOUT", output);
    assertThat(output).hasToString("107\n");
    assertThatThrownBy(
            () -> copy.copyIn("COPY shop.orders (id) FROM STDIN", new StringReader("400\n")))
        .hasMessageContaining("row-level security");
    assertThat(portal.execute("DELETE FROM shop.orders WHERE placed < '2021-01-01'")).isEqualTo(1);
  }

  @Test
  void refusesTheStorageOfIndexes() throws SQLException {
    administrator.execute(
        """
        CREATE TABLE notes (id integer, customer integer); CREATE INDEX by_customer ON notes (customer);
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; GRANT pg_read_all_data TO portal""");
    portal.assertFails("42501", "TABLE convoy_index.by_customer");
  }

  @Test
  void appliesNewPoliciesAndRevokedMembershipsToOpenSessions() throws SQLException {
    portal.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + ORDER_IDS);
    administrator.execute(ENABLE + "; CREATE ROLE auditor BYPASSRLS IN ROLE pg_read_all_data");
    assertThat(portal.queryRows(ORDER_IDS)).containsExactly("7", "107");
    portal.execute("COMMIT");
    portal.assertFails("42501", "SET ROLE auditor");
    administrator.execute("GRANT auditor TO portal");
    portal.execute("SET ROLE auditor");
    assertThat(portal.queryRows(ORDER_IDS)).hasSize(200);
    administrator.execute("REVOKE auditor FROM portal");
    portal.assertFails("42501", ORDER_IDS);
  }

  @Test
  void restoresPolicies(@TempDir Path directory) throws SQLException {
    administrator.execute(
        ENABLE
            + "; CREATE ROLE auditor BYPASSRLS; ALTER ROLE auditor SET \"user\".id = 1;"
            + RESTRICTION);
    String definitions = "SELECT d::text FROM convoy.definitions d ORDER BY 1";
    List<String> expected = administrator.queryRows(definitions);
    String backup = "--directory=" + directory.resolve("backup");
    TransferCommands.runCommand(cluster, "backup", backup).getCheckedOutput();
    TransferCommands.clearCluster(administrator);
    TransferCommands.runCommand(cluster, "restore", backup).getCheckedOutput();
    assertThat(administrator.queryRows(definitions)).isEqualTo(expected);
    assertThat(administrator.queryRows("SELECT rolname FROM pg_roles WHERE rolbypassrls"))
        .containsExactly("auditor");
    assertCopied();
  }

  @Test
  void importsPolicies(@TempDir Path directory) throws SQLException, IOException {
    Path dump = directory.resolve("dump.sql");
    try (SqlClient postgres = new SqlClient(ReferenceServer.getShared().connect())) {
      postgres.execute(String.join(";", DEFINITIONS, ENABLE, RESTRICTION));
      TransferCommands.dumpReferenceServer(dump, "--schema=shop");
      postgres.execute("DROP SCHEMA shop CASCADE; DROP ROLE portal");
    }
    administrator.execute("DROP SCHEMA shop CASCADE; GRANT pg_read_all_data TO portal");
    TransferCommands.runCommand(cluster, "import", dump).getCheckedOutput();
    assertCopied();

    TransferCommands.clearCluster(administrator);
    assertThat(TransferCommands.runCommand(cluster, "import", dump).output())
        .contains("hides all of its rows");
    assertThat(
            administrator.queryValue(
                "SELECT rowsecurity, (SELECT count(*) FROM pg_policies) FROM pg_tables WHERE tablename = 'orders'"))
        .isEqualTo("t|0");
  }

  private void assertCopied() throws SQLException {
    try (SqlClient client = cluster.connectAs(2, "portal")) {
      assertThat(client.queryRows(ORDER_IDS)).containsExactly("7");
      assertThat(
              client.queryRows(
                  "SELECT relname FROM pg_class WHERE relforcerowsecurity OR 'security_barrier=true' = ANY (reloptions)"))
          .containsExactlyInAnyOrder("orders", "ids");
    }
  }
}

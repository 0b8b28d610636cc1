package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OwnerPrivilegeTest {
  private static final String ROLES = "CREATE USER first_owner; CREATE USER second_owner;";
  private static final String PRIVILEGES =
      """
      SELECT (SELECT string_agg(item, ' ' ORDER BY item) FROM unnest(relacl::text[]) item),
        has_table_privilege('first_owner', 'owned_rates', 'DELETE'), has_table_privilege('second_owner', 'owned_rates', 'DELETE'),
        has_table_privilege('first_owner', 'owned_rates', 'DELETE WITH GRANT OPTION')
      FROM pg_class WHERE relname = 'owned_rates'""";

  @Test
  void reportsWhatPostgresReports() throws SQLException, IOException {
    try (SqlClient convoy = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      for (String sql :
          List.of(
              "BEGIN;" + ROLES + "CREATE TABLE owned_rates (id integer)",
              "ALTER TABLE owned_rates OWNER TO first_owner",
              "REVOKE ALL ON owned_rates FROM first_owner",
              "GRANT ALL ON owned_rates TO first_owner",
              "REVOKE UPDATE, DELETE ON owned_rates FROM first_owner",
              "ALTER TABLE owned_rates OWNER TO first_owner",
              "GRANT DELETE ON owned_rates TO second_owner",
              "ALTER TABLE owned_rates OWNER TO second_owner",
              "REASSIGN OWNED BY second_owner TO first_owner")) {
        convoy.execute(sql);
        reference.execute(sql);
        assertThat(convoy.queryRows(PRIVILEGES)).as(sql).isEqualTo(reference.queryRows(PRIVILEGES));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "% GRANT DELETE ON TABLES TO PUBLIC; DROP OWNED BY rate_loader, true",
    "% REVOKE ALL ON TABLES FROM rate_loader; DROP OWNED BY rate_loader, true",
    "% IN SCHEMA public GRANT DELETE ON TABLES TO rate_loader; % REVOKE ALL ON TABLES FROM rate_loader, true",
    "% GRANT DELETE ON TABLES TO rate_loader; % REVOKE DELETE ON TABLES FROM rate_loader, false",
    "% REVOKE DELETE ON TABLES FROM rate_loader; % IN SCHEMA public GRANT DELETE ON TABLES TO rate_loader;"
        + "% IN SCHEMA public REVOKE DELETE ON TABLES FROM rate_loader, false"
  })
  void appliesTheDefaultPrivilegesOfAnOwner(String statements, boolean mayOwnerDelete)
      throws SQLException {
    try (SqlClient administrator = TestCluster.getShared().connectAs(1, "convoy")) {
      administrator.execute(
          "CREATE USER rate_loader;"
              + statements.replace("%", "ALTER DEFAULT PRIVILEGES FOR ROLE rate_loader")
              + "; GRANT CREATE ON SCHEMA public TO rate_loader");
      try (SqlClient owner = TestCluster.getShared().connectAs(1, "rate_loader")) {
        owner.execute("CREATE TABLE loaded_rates (id integer)");
        String query = "SELECT has_table_privilege('%s', 'loaded_rates', 'DELETE')::text";
        assertThat(owner.queryValue(query.formatted("rate_loader")))
            .isEqualTo(String.valueOf(mayOwnerDelete));
        assertThat(owner.queryValue(query.formatted("public"))).isEqualTo("false");
      } finally {
        administrator.execute("DROP OWNED BY rate_loader; DROP ROLE rate_loader");
      }
    }
  }

  @Test
  void enforcesAndRestoresRevokedPrivileges(@TempDir Path directory) throws SQLException {
    String lists =
        "SELECT * FROM convoy.privileges ORDER BY object_kind, object_name, grantee_name";
    String backup = directory.resolve("backup").toString();
    List<String> expected;
    try (TestCluster source = new TestCluster(1, 1);
        SqlClient administrator = source.connectAs(1, "convoy")) {
      administrator.execute(ROLES + "GRANT CREATE ON SCHEMA public TO first_owner");
      try (SqlClient owner = source.connectAs(1, "first_owner")) {
        owner.execute(
            "ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE ALL ON TABLES FROM first_owner");
        owner.execute("ALTER DEFAULT PRIVILEGES REVOKE TRUNCATE ON TABLES FROM first_owner");
        owner.execute(
            "CREATE TABLE rates AS SELECT 1 AS id, 2 AS lane; CREATE VIEW lanes AS TABLE rates");
        owner.execute("DELETE FROM rates");
        owner.assertFails("42501", "TRUNCATE rates");
        owner.execute("REVOKE ALL ON rates FROM first_owner");
        owner.assertFails("42501", "DELETE FROM rates");
        owner.assertFails("42501", "TABLE lanes");
        owner.execute("ANALYZE rates; DROP VIEW lanes; ALTER TABLE rates DROP COLUMN lane");
        owner.execute("CREATE INDEX ON rates (id)");
        assertThat(owner.queryRows("SELECT table_name FROM information_schema.tables"))
            .contains("rates");
        owner.execute("GRANT SELECT ON rates TO first_owner; TABLE rates");
        owner.execute(
            "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT TRUNCATE ON TABLES TO first_owner");
      }
      expected = administrator.queryRows(lists);
      runTransfer("backup", source, backup);
    }
    try (TestCluster target = new TestCluster(1, 1);
        SqlClient administrator = target.connectAs(1, "convoy")) {
      administrator.execute("ALTER DEFAULT PRIVILEGES REVOKE INSERT ON TABLES FROM convoy");
      runTransfer("restore", target, backup);
      administrator.execute("ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO convoy");
      assertThat(administrator.queryRows(lists)).isEqualTo(expected);
      try (SqlClient owner = target.connectAs(1, "first_owner")) {
        owner.execute("ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM first_owner");
        owner.execute("CREATE TABLE later_rates (id integer); TRUNCATE later_rates");
      }
    }
  }

  private static void runTransfer(String command, TestCluster cluster, String backup) {
    TestCluster.runConvoy(
            command, "--hosts=127.0.0.1:" + cluster.getSqlPort(1), "--directory=" + backup)
        .getCheckedOutput();
  }
}

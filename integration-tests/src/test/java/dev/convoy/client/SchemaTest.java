package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Schemas and materialized views with several roles and sessions, and through backup and import.
 */
@Timeout(300)
final class SchemaTest {
  private static final String DEFINITIONS =
      """
      CREATE SCHEMA depot; CREATE SCHEMA "Depot.Mart"; COMMENT ON SCHEMA depot IS 'Raw; it''s data';
      CREATE TABLE depot.parcels (id integer PRIMARY KEY, weight integer); INSERT INTO depot.parcels VALUES (1, 10), (2, 20);
      CREATE TABLE "Depot.Mart".parcels (id integer PRIMARY KEY, label text); INSERT INTO "Depot.Mart".parcels VALUES (2, 'b');
      SET search_path = depot;
      CREATE VIEW "Depot.Mart".labelled AS SELECT * FROM parcels NATURAL JOIN "Depot.Mart".parcels other;
      CREATE MATERIALIZED VIEW totals AS SELECT sum(weight) FROM "Depot.Mart".labelled;
      CREATE MATERIALIZED VIEW doubled AS SELECT 2 * sum AS twice FROM totals;
      CREATE MATERIALIZED VIEW pending AS TABLE parcels WITH NO DATA;
      ALTER TABLE parcels RENAME weight TO mass; ALTER TABLE parcels ADD label text;
      COMMENT ON COLUMN parcels.mass IS 'In kg'; COMMENT ON MATERIALIZED VIEW totals IS 'Sums';
      RESET search_path""";
  private static final String DROP_SCHEMAS = "DROP SCHEMA IF EXISTS depot, \"Depot.Mart\" CASCADE";
  private static final String CONTENTS =
      """
      SELECT concat_ws(' ', id, mass) FROM depot.parcels UNION ALL SELECT label FROM "Depot.Mart".parcels
      UNION ALL SELECT concat_ws(' ', id, weight, label) FROM "Depot.Mart".labelled UNION ALL SELECT twice::text FROM depot.doubled
      UNION ALL SELECT matviewname || ' ' || ispopulated FROM pg_matviews
      UNION ALL SELECT description FROM pg_description WHERE objoid >= 16384 ORDER BY 1""";

  private static TestCluster cluster;
  private SqlClient administrator;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openClient() throws SQLException {
    administrator = cluster.connectAs(1, "convoy");
  }

  @AfterEach
  void clearCluster() throws SQLException {
    TransferCommands.clearCluster(administrator);
    administrator.close();
  }

  @Test
  void searchesOnlyTheSchemasThatTheRoleMayUse() throws SQLException {
    administrator.execute(
        DEFINITIONS
            + "; CREATE USER clerk; CREATE SCHEMA AUTHORIZATION clerk; GRANT SELECT ON depot.parcels, \"Depot.Mart\".labelled TO clerk");
    try (SqlClient clerk = cluster.connectAs(1, "clerk")) {
      clerk.execute(
          "CREATE TABLE parcels AS SELECT 7 AS id; SET search_path = depot, \"$user\"; PREPARE last_id AS SELECT max(id) FROM parcels");
      assertThat(clerk.queryValue("SELECT current_schemas(false)")).isEqualTo("{clerk}");
      assertThat(clerk.queryValue("EXECUTE last_id")).isEqualTo("7");
      for (String sql :
          List.of(
              "TABLE depot.parcels",
              "CREATE SCHEMA other",
              "DROP SCHEMA depot CASCADE",
              "ALTER SCHEMA clerk RENAME TO other",
              "ALTER TABLE parcels SET SCHEMA public",
              "COMMENT ON SCHEMA depot IS 'x'",
              "GRANT USAGE ON SCHEMA depot TO clerk",
              "CREATE VIEW copy AS TABLE depot.parcels")) {
        clerk.assertFails("42501", sql);
      }
      administrator.execute("GRANT USAGE ON SCHEMA \"Depot.Mart\" TO clerk");
      assertThat(clerk.queryValue("TABLE \"Depot.Mart\".labelled")).isEqualTo("2|20|b");
      administrator.execute(
          "GRANT USAGE ON SCHEMA depot TO clerk; CREATE TABLE clerk.foreign_rows (id integer)");
      assertThat(clerk.queryValue("EXECUTE last_id")).isEqualTo("2");
      for (String sql :
          List.of(
              "CREATE TABLE other (id integer)",
              "REFRESH MATERIALIZED VIEW totals",
              "DROP MATERIALIZED VIEW pending",
              "ALTER TABLE parcels RENAME TO other",
              "COMMENT ON TABLE parcels IS 'x'")) {
        clerk.assertFails("42501", sql);
      }
      administrator.execute("GRANT INSERT ON depot.totals TO clerk");
      administrator.assertFails("42809", "COPY depot.totals FROM STDIN");
      clerk.assertFails(
          "42501", "SET convoy.restore_materialized_views = on; COPY totals FROM STDIN");
      clerk.execute(
          "DROP TABLE foreign_rows; CREATE MATERIALIZED VIEW clerk.copy AS SELECT DISTINCT current_user FROM parcels");
      administrator.execute("REFRESH MATERIALIZED VIEW clerk.copy");
      assertThat(clerk.queryValue("TABLE copy")).isEqualTo("clerk");
      administrator.execute("REVOKE SELECT ON depot.parcels FROM clerk");
      administrator.assertFails("42501", "REFRESH MATERIALIZED VIEW clerk.copy");
    }
  }

  @Test
  void readsTheOldRowsUntilARefreshCommits() throws SQLException {
    administrator.execute(DEFINITIONS + "; UPDATE depot.parcels SET mass = 30");
    try (SqlClient reader = cluster.connectAs(1, "convoy")) {
      administrator.execute("BEGIN; REFRESH MATERIALIZED VIEW CONCURRENTLY depot.totals");
      reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(reader.queryValue("TABLE depot.totals")).isEqualTo("20");
      administrator.execute("COMMIT");
      assertThat(reader.queryValue("SELECT max(sum) FROM depot.totals")).isEqualTo("20");
      reader.execute("COMMIT");
      assertThat(reader.queryValue("TABLE depot.totals")).isEqualTo("30");
    }
  }

  @Test
  void createsNoTableInASchemaThatIsDroppedSinceTheSnapshot() throws SQLException {
    administrator.execute("CREATE SCHEMA depot");
    try (SqlClient creator = cluster.connectAs(1, "convoy")) {
      creator.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class");
      administrator.execute("DROP SCHEMA depot; CREATE SCHEMA depot");
      creator.assertFails("40001", "CREATE TABLE depot.late (id integer); COMMIT");
    }
  }

  @Test
  void restoresAllSchemasOrOneTable(@TempDir Path directory) throws SQLException {
    administrator.execute(
        DEFINITIONS
            + """
        ; CREATE ROLE clerk; ALTER SCHEMA "Depot.Mart" OWNER TO clerk; GRANT USAGE ON SCHEMA depot TO PUBLIC;
        GRANT SELECT ON ALL TABLES IN SCHEMA depot TO clerk; ALTER DEFAULT PRIVILEGES IN SCHEMA depot GRANT INSERT ON TABLES TO clerk;
        CREATE INDEX by_sum ON depot.totals (sum); COMMENT ON INDEX depot.by_sum IS 'Lookups';
        UPDATE depot.parcels SET mass = mass + 1""");
    String privilegeQuery = "SELECT * FROM convoy.privileges ORDER BY 1, 2, 4, 6";
    List<String> expected = administrator.queryRows(CONTENTS);
    List<String> expectedPrivileges = administrator.queryRows(privilegeQuery);
    String backup = "--directory=" + directory.resolve("backup");
    TransferCommands.runCommand(cluster, "backup", backup).getCheckedOutput();
    TransferCommands.clearCluster(administrator);
    TransferCommands.runCommand(cluster, "restore", backup).getCheckedOutput();
    assertThat(administrator.queryRows(CONTENTS)).isEqualTo(expected);
    assertThat(administrator.queryRows(privilegeQuery)).isEqualTo(expectedPrivileges);
    administrator.execute(DROP_SCHEMAS);
    TransferCommands.runCommand(cluster, "restore", backup, "--table=\"Depot.Mart\".parcels")
        .getCheckedOutput();
    assertThat(administrator.queryValue("TABLE \"Depot.Mart\".parcels")).isEqualTo("2|b");
    administrator.assertFails("3F000", "DROP SCHEMA depot");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=plain", "--inserts"})
  void importsEachTableIntoItsSchema(String dumpOption, @TempDir Path directory)
      throws SQLException, IOException {
    Path dump = directory.resolve("dump.sql");
    try (SqlClient postgres = new SqlClient(ReferenceServer.getShared().connect())) {
      postgres.execute(DEFINITIONS);
      List<String> expected = postgres.queryRows(CONTENTS);
      TransferCommands.dumpReferenceServer(
          dump, "--schema=depot", "--schema=\"Depot.Mart\"", dumpOption);
      postgres.execute(DROP_SCHEMAS);
      TransferCommands.runCommand(cluster, "import", dump).getCheckedOutput();
      assertThat(administrator.queryRows(CONTENTS)).isEqualTo(expected);
    }
  }
}

package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored object behaves as it did when it was backed up. */
final class RestoredMeaningTest {
  private static TestCluster source;
  private static TestCluster target;

  @TempDir Path directory;

  @BeforeAll
  static void startClusters() {
    source = new TestCluster(1, 2);
    target = new TestCluster(1, 2);
  }

  @AfterAll
  static void stopClusters() {
    source.close();
    target.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void keepsTheCallersSchemaFirstInAQuotedBody(String kind) throws SQLException {
    try (SqlClient original = connectToEmpty(source);
        SqlClient restored = connectToEmpty(target)) {
      original.execute(
          """
          CREATE SCHEMA "East Depot"; CREATE TABLE "East Depot".fees AS SELECT 1 AS fee;
          CREATE SCHEMA west; CREATE TABLE west.fees AS SELECT 2 AS fee;
          SET search_path = "East Depot";
          CREATE FUNCTION west.get_fee() RETURNS integer STABLE LANGUAGE sql AS 'SELECT fee FROM fees'""");
      runCommand(source, "backup", kind, directory.resolve("backup")).getCheckedOutput();
      runCommand(target, "restore", kind, directory.resolve("backup")).getCheckedOutput();
      assertThat(restored.queryValue("SELECT west.get_fee()")).isEqualTo("1");
      restored.execute("SET search_path = west");
      assertThat(restored.queryValue("SELECT west.get_fee()")).isEqualTo("2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void keepsTheOverloadOfEachStoredCall(String kind) throws SQLException {
    try (SqlClient original = connectToEmpty(source);
        SqlClient restored = connectToEmpty(target)) {
      original.execute(
          """
          CREATE SCHEMA tariff; SET search_path = tariff; CREATE DOMAIN "port's" AS varchar(3);
          CREATE FUNCTION get_fee("port's") RETURNS integer RETURN length($1) - 2;
          CREATE FUNCTION get_fee(weight integer, step integer DEFAULT 2) RETURNS integer RETURN step;
          CREATE FUNCTION list_fees("port's"[]) RETURNS SETOF integer LANGUAGE sql AS 'SELECT 3';
          CREATE FUNCTION get_total(fee integer DEFAULT get_fee('HAM')) RETURNS integer RETURN fee + get_fee(weight => 1);
          CREATE TABLE calls (port text CHECK (get_fee(port) = 1), fee integer DEFAULT get_fee('HAM') + get_fee(7));
          CREATE VIEW fees AS SELECT get_fee('HAM'), get_fee(7) AS by_weight, get_total(), list_fees
            FROM (SELECT 1) one JOIN list_fees('{HAM}') ON true GROUP BY get_fee('HAM'), list_fees;
          CREATE FUNCTION get_fee(text) RETURNS integer RETURN 100;
          CREATE FUNCTION get_fee(weight integer) RETURNS integer RETURN 200;
          CREATE FUNCTION list_fees(text) RETURNS SETOF integer LANGUAGE sql AS 'SELECT 300'""");
      original.execute(
          "CREATE VIEW printed AS " + original.queryValue("SELECT pg_get_viewdef('fees')"));
      runCommand(source, "backup", kind, directory.resolve("backup")).getCheckedOutput();
      runCommand(target, "restore", kind, directory.resolve("backup")).getCheckedOutput();
      for (String view : List.of("tariff.fees", "tariff.printed")) {
        assertThat(
                restored.queryValue(
                    "SELECT concat_ws(',', get_fee, by_weight, get_total, list_fees) FROM " + view))
            .isEqualTo("1,2,3,3");
      }
      assertThat(restored.queryValue("INSERT INTO tariff.calls VALUES ('RTM') RETURNING fee"))
          .isEqualTo("3");
      assertThatThrownBy(() -> restored.execute("INSERT INTO tariff.calls VALUES ('RTMX')"))
          .hasFieldOrPropertyWithValue("SQLState", "22001");
    }
  }

  @Test
  void ignoresAnOverloadThatWasCreatedAfterTheBackup() throws SQLException {
    try (SqlClient client = connectToEmpty(source)) {
      client.execute(
          """
          CREATE SCHEMA tariff; SET search_path = tariff; CREATE DOMAIN port AS varchar(3);
          CREATE FUNCTION get_fee(port) RETURNS integer RETURN 1;
          CREATE FUNCTION get_fee(integer) RETURNS integer RETURN get_fee('HAM') + 1;
          CREATE TABLE calls (fee integer DEFAULT get_fee('HAM') + get_fee(7))""");
      runCommand(source, "backup", "--directory", directory).getCheckedOutput();
      client.execute(
          """
          DROP TABLE calls; CREATE FUNCTION get_fee(text) RETURNS integer RETURN 100;
          CREATE FUNCTION get_fee(integer, integer DEFAULT 0) RETURNS integer RETURN 200""");
      runCommand(source, "restore", "--directory", directory, "--table=tariff.calls")
          .getCheckedOutput();
      assertThat(client.queryValue("INSERT INTO calls DEFAULT VALUES RETURNING fee"))
          .isEqualTo("3");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void keepsTheChecksAndPoliciesThatCallAnInvalidFunction(String kind) throws SQLException {
    try (SqlClient original = connectToEmpty(source);
        SqlClient restored = connectToEmpty(target)) {
      original.execute(
          """
          CREATE SCHEMA tariff; CREATE DOMAIN tariff.weight AS integer; CREATE ROLE clerk IN ROLE pg_read_all_data;
          CREATE FUNCTION tariff.get_fee(integer) RETURNS integer LANGUAGE sql AS 'SELECT $1::tariff.weight';
          CREATE TABLE tariff.calls (id integer CHECK (coalesce(tariff.get_fee(id), 0) > 0));
          INSERT INTO tariff.calls VALUES (1), (2); ALTER TABLE tariff.calls ENABLE ROW LEVEL SECURITY;
          CREATE POLICY cheap ON tariff.calls USING (tariff.get_fee(id) < 2);
          ALTER DOMAIN tariff.weight RENAME TO mass""");
      runCommand(source, "backup", kind, directory.resolve("backup")).getCheckedOutput();
      runCommand(target, "restore", kind, directory.resolve("backup")).getCheckedOutput();
      restored.execute("ALTER DOMAIN tariff.mass RENAME TO weight");
      assertThat(restored.queryValue("SELECT convalidated FROM pg_constraint WHERE contype = 'c'"))
          .isEqualTo("t");
      assertThatThrownBy(() -> restored.execute("INSERT INTO tariff.calls VALUES (0)"))
          .hasFieldOrPropertyWithValue("SQLState", "23514");
      restored.execute("SET ROLE clerk");
      assertThat(restored.queryRows("SELECT id FROM tariff.calls")).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void keepsTheResultTablesAndSearchPathsOfFunctions(String kind) throws SQLException {
    try (SqlClient original = connectToEmpty(source);
        SqlClient restored = connectToEmpty(target)) {
      original.execute(
          """
          CREATE SCHEMA west; CREATE TABLE west.trips (origin text);
          CREATE TABLE old_trips AS SELECT 'OSL'::text AS origin, 'HAM'::text AS target;
          CREATE VIEW all_trips AS TABLE old_trips;
          CREATE FUNCTION west.list_trips() RETURNS SETOF old_trips STABLE LANGUAGE sql AS 'TABLE public.all_trips';
          CREATE FUNCTION west.get_origin() RETURNS text STABLE SET search_path = west
            RETURN (SELECT concat(origin, current_schema) FROM west.list_trips() JOIN old_trips USING (origin));
          CREATE VIEW origins AS SELECT origin, west.get_origin() FROM west.list_trips();
          CREATE FUNCTION west.list_copies() RETURNS SETOF old_trips STABLE LANGUAGE sql AS 'TABLE public.all_trips';
          CREATE VIEW copies AS SELECT origin FROM west.list_copies();
          ALTER TABLE old_trips RENAME TO trips; ALTER TABLE trips RENAME origin TO swap;
          ALTER TABLE trips RENAME target TO origin; ALTER TABLE trips RENAME swap TO target""");
      original.execute(
          "CREATE OR REPLACE FUNCTION west.list_copies() RETURNS SETOF trips STABLE BEGIN ATOMIC TABLE trips; END");
      runCommand(source, "backup", kind, directory.resolve("backup")).getCheckedOutput();
      runCommand(target, "restore", kind, directory.resolve("backup")).getCheckedOutput();
      for (SqlClient client : List.of(original, restored)) {
        client.execute("ALTER TABLE trips RENAME origin TO port");
        assertThat(client.queryValue("SELECT origins.*, port FROM origins, west.list_trips()"))
            .isEqualTo("OSL|OSLwest|HAM");
        assertThat(client.queryValue("TABLE copies")).isEqualTo("OSL");
      }
    }
  }

  @Test
  void backsUpTheRolesDespiteADefaultRole() throws SQLException {
    try (SqlClient original = connectToEmpty(source);
        SqlClient restored = connectToEmpty(target)) {
      original.execute(
          """
          CREATE ROLE readers IN ROLE pg_read_all_data; CREATE USER keeper SUPERUSER;
          ALTER ROLE keeper SET role = readers; CREATE TABLE fees (fee integer)""");
      Path backup = directory.resolve("backup");
      runCommand(source, "backup", "--user=keeper", "--directory", backup).getCheckedOutput();
      runCommand(target, "restore", "--directory", backup).getCheckedOutput();
      assertThat(restored.queryRows("SELECT rolname FROM pg_roles")).contains("readers", "keeper");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void ignoresTheDefaultPrivilegesOfEachSchema(String kind) throws SQLException {
    try (SqlClient client = connectToEmpty(source)) {
      client.execute(
          """
          CREATE ROLE clerk; CREATE SCHEMA payroll; CREATE TABLE payroll.wages (wage integer);
          ALTER DEFAULT PRIVILEGES IN SCHEMA payroll GRANT SELECT ON TABLES TO clerk""");
      Path backup = directory.resolve("backup");
      runCommand(source, "backup", kind, backup).getCheckedOutput();
      client.execute("DROP TABLE payroll.wages");
      runCommand(source, "restore", kind, backup, "--table=payroll.wages").getCheckedOutput();
      assertThat(
              client.queryValue("SELECT has_table_privilege('clerk', 'payroll.wages', 'SELECT')"))
          .isEqualTo("f");
    }
  }

  @Test
  void keepsNewRowsApartFromRestoredOnesInACopiedDirectory() throws IOException, SQLException {
    Path repository = directory.resolve("repository");
    try (TestCluster cluster = new TestCluster(1, 2)) {
      String data = cluster.getDataDirectory(1).toString();
      String copy = directory.resolve("copy").toString();
      restartNode(cluster, "cp", "--archive", data, copy);
      try (SqlClient client = cluster.connectAs(1, "convoy")) {
        client.execute("CREATE TABLE loads (id integer PRIMARY KEY)");
        client.execute("INSERT INTO loads SELECT generate_series(1, 2000)");
      }
      runCommand(cluster, "backup", "--repository", repository).getCheckedOutput();
      // As after a reboot, no sync record shows that the copy is old.
      String syncRecords =
          HexFormat.of().formatHex(DurableFiles.readFile(Path.of(data, "cluster-id")).orElseThrow())
              + "-*";
      restartNode(
          cluster,
          "sh",
          "-c",
          "rm -rf \"$0\" /dev/shm/convoy-$(id -u)/$2 && mv \"$1\" \"$0\"",
          data,
          copy,
          syncRecords);
      runCommand(cluster, "restore", "--repository", repository).getCheckedOutput();
      try (SqlClient client = cluster.connectAs(1, "convoy")) {
        client.execute("INSERT INTO loads SELECT generate_series(-200, -1)");
        client.execute("DELETE FROM loads WHERE id > 0");
        assertThat(client.queryValue("SELECT count(*), max(id) FROM loads")).isEqualTo("200|-1");
      }
    }
  }

  /** Runs {@code command} while the node is stopped. */
  private static void restartNode(TestCluster cluster, String... command) {
    TestCluster.runConvoy("cluster", "stop", "--directory=" + cluster.getDirectory())
        .getCheckedOutput();
    CommandResult.run(Map.of(), List.of(command)).getCheckedOutput();
    cluster.startNodes();
  }

  private static SqlClient connectToEmpty(TestCluster cluster) throws SQLException {
    SqlClient client = cluster.connectAs(1, "convoy");
    TransferCommands.clearCluster(client);
    return client;
  }
}

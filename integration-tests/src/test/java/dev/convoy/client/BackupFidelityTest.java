package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What the database accepts, a backup restores equal. */
class BackupFidelityTest {
  private static final String DEFINITIONS_QUERY =
      "SELECT definition FROM convoy.definitions ORDER BY kind, name";

  private static TestCluster cluster;
  private SqlClient client;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(cluster.connect(1));
    // Clearing changes privileges, so the first test must start from that state too.
    TransferCommands.clearCluster(client);
  }

  @AfterEach
  void disconnect() throws SQLException {
    TransferCommands.clearCluster(client);
    client.close();
  }

  @Test
  void restoresWhateverTheDefaultSettingsOfSourceAndTargetAre() throws Exception {
    client.execute(
        """
        CREATE TABLE shipments AS SELECT 1 AS id; ALTER SYSTEM SET default_transaction_read_only = on;
        ALTER ROLE ALL SET statement_timeout = '1min'; ALTER ROLE convoy SET statement_timeout = 0""");
    List<String> expectedDefinitions = client.queryRows(DEFINITIONS_QUERY);
    takeBackup(directory);
    TransferCommands.clearCluster(client);
    client.execute("ALTER SYSTEM SET default_transaction_read_only = on");
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    assertThat(client.queryRows("TABLE shipments")).containsExactly("1");
    assertThat(client.queryRows(DEFINITIONS_QUERY)).isEqualTo(expectedDefinitions);
    try (SqlClient administrator = new SqlClient(cluster.connect(1))) {
      assertThat(administrator.queryValue("SHOW statement_timeout")).isEqualTo("0");
    }
  }

  @Test
  void restoresTheCollationsAndRowResultsOfOldAndNewDefinitions() throws Exception {
    client.execute("ALTER DATABASE convoy SET lc_ctype = 'C.legacy'");
    client.execute("CREATE SCHEMA geography; SET search_path = geography");
    String definitions =
        """
        CREATE DOMAIN %1$s_name AS text COLLATE "C.utf8" CHECK (upper(VALUE) = '%2$s');
        CREATE TABLE %1$s_towns AS SELECT 'ås'::%1$s_name AS name;
        CREATE FUNCTION %1$s_upper(name text) RETURNS text RETURN upper(name);
        CREATE FUNCTION %1$s_list() RETURNS SETOF %1$s_towns LANGUAGE sql AS 'TABLE %1$s_towns'""";
    client.execute(
        "SET convoy.keep_argument_collation = on; " + definitions.formatted("old", "ÅS"));
    client.execute("RESET convoy.keep_argument_collation; " + definitions.formatted("new", "åS"));
    String query =
        "SELECT old_upper(name), new_upper(name), name::old_name, to_jsonb(town) FROM new_list() town";
    assertThat(client.queryRows(query)).containsExactly("ÅS|åS|ås|{\"name\": \"ås\"}");
    assertRestoredEqual(query);
  }

  @Test
  void restoresDefinitionsThatOnlyAlterTableAccepts() throws Exception {
    client.execute(
        """
        CREATE TABLE shipments (id integer, day date, weight integer, is_weekend boolean NOT NULL) WITH (sort_key = 'day, weight');
        ALTER TABLE shipments ALTER is_weekend SET DEFAULT extract(isodow FROM now()) IN (6, 7);
        INSERT INTO shipments (id) VALUES (1)""");
    assertRestoredEqual("TABLE shipments");
  }

  @Test
  void restoresKeysAndPrivilegesWhateverTheNamesAre() throws Exception {
    client.execute(
        """
        CREATE TABLE pg_class (id integer, day date, weight integer) WITH (sort_key = 'day, weight');
        ALTER TABLE public.pg_class RENAME weight TO "Weight, kg"; CREATE TABLE pg_tables (id integer);
        CREATE ROLE analysts; GRANT SELECT ON public.pg_class TO analysts; INSERT INTO public.pg_class VALUES (1)""");
    assertRestoredEqual("TABLE public.pg_class");
  }

  @Test
  void restoresKeyNamesAndReferencesToRelations() throws Exception {
    client.execute(
        """
        CREATE TABLE loads (id integer PRIMARY KEY); ALTER TABLE loads RENAME TO old_loads; CREATE TABLE loads (id integer PRIMARY KEY);
        CREATE VIEW all_loads AS TABLE loads; CREATE TABLE log (source regclass CONSTRAINT "Log key" PRIMARY KEY, types regtype[], kind "char");
        INSERT INTO log VALUES ('old_loads', '{int4,loads}', 'r'), ('all_loads', NULL, 'v'), ('loads_pkey1', '{}', '')""");
    assertRestoredEqual(
        "SELECT source::text, types, kind, conname, conrelid::regclass FROM log, pg_constraint ORDER BY 1, 4");
  }

  @Test
  void restoresALeadingByteOrderMark() throws Exception {
    client.execute("CREATE TABLE depots AS SELECT '\uFEFFHAM' AS code, 4 AS dock_count");
    assertRestoredEqual("TABLE depots");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv"})
  void copiesALeadingByteOrderMarkOutAndIn(String format) throws Exception {
    client.execute("CREATE TABLE depots AS SELECT '\uFEFFHAM' AS code, 4 AS dock_count");
    CopyManager copier = client.connection().unwrap(PGConnection.class).getCopyAPI();
    StringWriter data = new StringWriter();
    copier.copyOut("COPY depots TO STDOUT (FORMAT " + format + ")", data);
    copier.copyIn(
        "COPY depots FROM STDIN (FORMAT " + format + ")", new StringReader(data.toString()));
    assertThat(client.queryRows("TABLE depots")).containsExactly("\uFEFFHAM|4", "\uFEFFHAM|4");
  }

  @Test
  void copiesMarkersAndControlCharactersAsPostgresDoes() throws Exception {
    client.execute("CREATE TABLE notes (note text); INSERT INTO notes VALUES ('\b\f\u000b\t')");
    CopyManager copier = client.connection().unwrap(PGConnection.class).getCopyAPI();
    StringWriter data = new StringWriter();
    copier.copyOut("COPY notes TO STDOUT (DELIMITER '|')", data);
    assertThat(data).hasToString("\\b\\f\\v\\t\n");
    copier.copyIn("COPY notes FROM STDIN", new StringReader(data.toString()));
    copier.copyIn("COPY notes FROM STDIN (FORMAT csv)", new StringReader("a\n\\."));
    assertThat(client.queryRows("TABLE notes"))
        .containsExactlyInAnyOrder("\b\f\u000b\t", "\b\f\u000b\t", "a", "\\.");
  }

  @Test
  void givesRestoredRelationsOnlyThePrivilegesOfTheBackup() throws Exception {
    client.execute(
        """
        CREATE USER analyst; CREATE USER auditor; CREATE USER clerk; CREATE TABLE invoices AS SELECT 1 AS id;
        CREATE VIEW totals AS TABLE invoices; GRANT SELECT ON invoices TO auditor, clerk""");
    takeBackup(directory);
    client.execute(
        "DROP TABLE invoices CASCADE; DROP ROLE auditor; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst");
    CommandResult result =
        runCommand(cluster, "restore", "--directory", directory, "--table=invoices");
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.output())
        .contains("left out: GRANT SELECT ON public.\"invoices\" TO \"auditor\"");
    try (SqlClient analyst = cluster.connectAs(1, "analyst");
        SqlClient clerk = cluster.connectAs(1, "clerk")) {
      analyst.assertFails("42501", "TABLE invoices");
      assertThat(clerk.queryRows("TABLE invoices")).containsExactly("1");
    }

    TransferCommands.clearCluster(client);
    client.execute("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC");
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    try (SqlClient analyst = cluster.connectAs(1, "analyst")) {
      analyst.assertFails("42501", "TABLE invoices");
      analyst.assertFails("42501", "TABLE totals");
    }
  }

  @Test
  void takesABackupAsARoleWithLimits() throws Exception {
    client.execute(
        """
        CREATE TABLE depots AS SELECT 1 AS id; CREATE USER archiver IN ROLE pg_read_all_data;
        ALTER ROLE ALL SET statement_timeout = '1min'""");
    assertThat(
            runCommand(cluster, "backup", "--directory", directory, "--user=archiver")
                .getCheckedOutput())
        .contains("depots: 1 rows");
  }

  @Test
  void refusesAPartOfAnotherBackup() throws Exception {
    Path monday = directory.resolve("monday");
    Path tuesday = directory.resolve("tuesday");
    client.execute("CREATE TABLE debits AS SELECT 100 AS amount");
    takeBackup(monday);
    client.execute("UPDATE debits SET amount = 250");
    takeBackup(tuesday);
    client.execute("DROP TABLE debits");
    Files.copy(
        monday.resolve("part-0.copy.gz"),
        tuesday.resolve("part-0.copy.gz"),
        StandardCopyOption.REPLACE_EXISTING);
    CommandResult result = runCommand(cluster, "restore", "--directory", tuesday);
    assertThat(result.output()).contains("checksum");
    assertThat(result.exitStatus()).isEqualTo(1);
    client.assertFails("55000", "TABLE debits");
    client.execute("BEGIN; SET LOCAL convoy.restore_mode = on");
    List<String> rows = client.queryRows("TABLE debits");
    client.execute("COMMIT");
    assertThat(rows).isEmpty();
  }

  @Test
  void restoresRowsWhoseTextIsLongerThanTheyAre() throws Exception {
    client.execute(
        "CREATE TABLE notes AS SELECT 1 AS id, repeat(chr(10), 17 * 1024 * 1024) AS note");
    assertRestoredEqual("SELECT id, md5(note) FROM notes");
  }

  @Test
  void restoresTheMostNegativeIntervals() throws Exception {
    client.execute(
        """
        CREATE TABLE delays AS SELECT interval '-2147483647 days' - interval '1 day' AS days,
          interval '-2147483647 months' - interval '1 month' AS months,
          interval '-2562047788:00:54.775807' - interval '1 microsecond' AS time""");
    assertRestoredEqual("TABLE delays");
  }

  @Test
  void restoresOverloadedFunctionsInARegprocColumn() throws Exception {
    client.execute(
        "CREATE TABLE functions AS SELECT oid::regproc AS \"Name\", ARRAY[oid::regproc] AS names FROM pg_proc WHERE proname = 'abs'");
    assertRestoredEqual("SELECT \"Name\"::oid, names::oid[] FROM functions ORDER BY 1");
  }

  @Test
  void restoresTheOidOfADroppedTableAsAnUnassignedOid() throws Exception {
    String query =
        "SELECT relation, relation::oid IN (SELECT oid FROM pg_class) FROM audit ORDER BY 1";
    List<String> expectedRows;
    try (TestCluster source = new TestCluster(1, 1);
        SqlClient sourceClient = new SqlClient(source.connect(1))) {
      sourceClient.execute("CREATE TABLE audit (relation regclass)");
      sourceClient.execute(
          "CREATE TABLE dropped (id integer); INSERT INTO audit VALUES ('dropped'); DROP TABLE dropped;"
              .repeat(20));
      expectedRows = sourceClient.queryRows(query);
      runCommand(source, "backup", "--directory", directory).getCheckedOutput();
    }
    try (TestCluster target = new TestCluster(1, 1);
        SqlClient targetClient = new SqlClient(target.connect(1))) {
      runCommand(target, "restore", "--directory", directory).getCheckedOutput();
      assertThat(targetClient.queryRows(query)).isEqualTo(expectedRows);
    }
  }

  @Test
  void findsAndRestoresAStoredNameAbove63Bytes() throws Exception {
    String name = "n".repeat(70);
    client.execute("SET convoy.allow_long_names = on");
    client.execute("CREATE TABLE " + name + " (id integer)");
    client.execute("RESET convoy.allow_long_names");
    client.execute(
        "CREATE TABLE names AS SELECT relname FROM pg_class WHERE relname = '%1$s' AND relname = ANY ('{%1$s}')"
            .formatted(name));
    assertThat(client.queryRows("TABLE names")).containsExactly(name);
    assertRestoredEqual("TABLE names");
  }

  @Test
  void keepsAStoredNameAbove63BytesInParametersAndBinaryCopy() throws Exception {
    String name = "n".repeat(70);
    client.execute("SET convoy.allow_long_names = on");
    client.execute("CREATE TABLE " + name + " (id integer); CREATE TABLE names (relname name)");
    client.execute("RESET convoy.allow_long_names");
    try (PreparedStatement insert =
        client
            .connection()
            .prepareStatement(
                "INSERT INTO names SELECT relname FROM pg_class WHERE relname IN (?, 'other')")) {
      insert.setString(1, name);
      insert.execute();
    }
    CopyManager copy = client.connection().unwrap(PGConnection.class).getCopyAPI();
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    copy.copyOut("COPY names TO STDOUT (FORMAT binary)", rows);
    copy.copyIn(
        "COPY names FROM STDIN (FORMAT binary)", new ByteArrayInputStream(rows.toByteArray()));
    assertThat(client.queryRows("TABLE names")).containsExactly(name, name);
  }

  @Test
  void restoresTimesBeforeTheFirstDate() throws Exception {
    client.execute("SET convoy.allow_out_of_range_times = on; SET TimeZone = 'America/New_York'");
    client.execute(
        "CREATE TABLE early AS SELECT day, ARRAY[day] AS days FROM (SELECT (timestamptz '4714-11-24 00:00+00 BC')::date AS day) days");
    assertThat(client.queryValue("SELECT day FROM early")).isEqualTo("4714-11-23 BC");
    assertRestoredEqual("TABLE early");
  }

  @Test
  void restoresNamesThatDifferOnlyAfter63Bytes() throws Exception {
    String prefix = "n".repeat(63);
    client.execute("SET convoy.allow_long_names = on");
    client.execute(
        """
        CREATE TABLE %1$s_a AS SELECT 1 AS %1$s_x, 2 AS %1$s_y;
        CREATE TABLE %1$s_b AS SELECT 3 AS %1$s_z;
        CREATE VIEW %1$s_v AS SELECT %1$s_p.*, %1$s_q.* FROM %1$s_a %1$s_p, %1$s_b %1$s_q"""
            .formatted(prefix));
    client.execute("RESET convoy.allow_long_names");
    String query = "SELECT concat(%1$s_x, %1$s_y, %1$s_z) FROM %1$s_v".formatted(prefix);
    assertThat(client.queryValue(query)).isEqualTo("123");
    assertRestoredEqual(query);
  }

  @Test
  void takesABackupOfTheLastInstantInAnyZone() throws Exception {
    client.execute(
        "CREATE TABLE ends AS SELECT timestamptz '294000-12-31 23:59:59.999999+00' AS instant");
    TransferCommands.runCommandInZone("Asia/Tokyo", cluster, "backup", "--directory", directory)
        .getCheckedOutput();
    client.execute("DROP TABLE ends");
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    assertThat(client.queryValue("SELECT instant = '294000-12-31 23:59:59.999999+00' FROM ends"))
        .isEqualTo("t");
  }

  @Test
  void repairsTheDefinitionsInABackupOfAnEarlierRelease() throws Exception {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=2
        snapshot_version=7
        part_count=0
        statement_count=3
        statement.0=CREATE TABLE "pg_class" ("a" text DEFAULT $$), "b" DEFAULT $$, "b, c" boolean NOT NULL DEFAULT 6 IN (6, 7), PRIMARY KEY ("a")) WITH (shard_key = 'a', sort_key = 'b, c, a')
        statement.0.kind=table
        statement.0.table=pg_class
        statement.1=GRANT SELECT ON "pg_class" TO "public"
        statement.1.kind=privileges
        statement.1.table=pg_class
        statement.2=CREATE ROLE "public" INHERIT LOGIN
        statement.2.kind=role
        statement.2.table=
        """);
    CommandResult result = runCommand(cluster, "restore", "--directory", directory);
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.output()).contains("left out: the role public", "as listed above: 1.");
    assertThat(client.queryValue("INSERT INTO public.pg_class DEFAULT VALUES RETURNING *"))
        .isEqualTo("), \"b\" DEFAULT |t");
    assertThat(String.join("\n", client.queryRows(DEFINITIONS_QUERY)))
        .contains("sort_key = ('b, c', 'a')", "GRANT SELECT ON public.\"pg_class\"");
  }

  @Test
  void restoresACatalogAboveTheLimit() throws Exception {
    StringBuilder manifest =
        new StringBuilder("format=1\nsnapshot_version=7\ntable_count=0\nstatement_count=3\n");
    for (int index = 0; index < 3; index++) {
      manifest.append(
          "statement.%d=CREATE VIEW \"list_%1$d\" (\"size\") AS SELECT length('%s')\n"
              .formatted(index, "x".repeat(6 << 20)));
    }
    Files.writeString(directory.resolve("manifest.properties"), manifest);
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    assertThat(client.queryRows("TABLE list_2")).containsExactly("" + (6 << 20));
    client.assertFails("54000", "CREATE TABLE further (id integer)");
    client.execute("CREATE USER clerk");
    try (SqlClient clerk = cluster.connectAs(1, "clerk")) {
      clerk.assertFails("42501", "SET convoy.allow_large_catalog = on");
    }
  }

  /** conduit-9. */
  @Test
  void keepsTheSettingsOfARoleInTheDatabaseApart() throws Exception {
    client.execute(
        """
        CREATE USER clerk; ALTER ROLE clerk IN DATABASE convoy SET app.tenant = 5; ALTER ROLE clerk SET app.tenant = 6;
        ALTER ROLE clerk IN DATABASE convoy SET statement_timeout = '10min'""");
    try (SqlClient clerk = cluster.connectAs(1, "clerk")) {
      clerk.execute(
          "ALTER ROLE clerk IN DATABASE convoy SET statement_timeout = '5min'; ALTER ROLE clerk SET statement_timeout = '6min'");
      clerk.assertFails("42501", "ALTER ROLE clerk SET statement_timeout = '11min'");
    }
    takeBackup(directory);
    TransferCommands.clearCluster(client);
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    for (String expected : List.of("5|5min", "6|6min")) {
      try (SqlClient clerk = cluster.connectAs(1, "clerk")) {
        assertThat(
                clerk.queryValue(
                    "SELECT current_setting('app.tenant'), current_setting('statement_timeout')"))
            .isEqualTo(expected);
      }
      client.execute("ALTER ROLE clerk IN DATABASE convoy RESET ALL");
    }
  }

  @Test
  void keepsTheOwnSettingsOfARoleApartFromItsLimits() throws Exception {
    client.execute(
        "CREATE USER clerk; ALTER ROLE clerk SET statement_timeout = '10min'; CREATE USER packer; ALTER ROLE packer SET statement_timeout = '10min'");
    try (SqlClient clerk = cluster.connectAs(1, "clerk")) {
      clerk.execute("ALTER ROLE clerk SET statement_timeout = '5min'");
    }
    takeBackup(directory);
    TransferCommands.clearCluster(client);
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    try (SqlClient clerk = cluster.connectAs(1, "clerk")) {
      assertThat(clerk.queryValue("SHOW statement_timeout")).isEqualTo("5min");
      clerk.execute("SET statement_timeout = '8min'; ALTER ROLE clerk RESET ALL");
    }
    for (String roleName : List.of("clerk", "packer")) {
      try (SqlClient session = cluster.connectAs(1, roleName)) {
        assertThat(session.queryValue("SHOW statement_timeout")).isEqualTo("10min");
        session.assertFails("42501", "SET statement_timeout = '11min'");
      }
    }
  }

  private void assertRestoredEqual(String query) throws SQLException {
    List<String> expectedDefinitions = client.queryRows(DEFINITIONS_QUERY);
    List<String> expectedRows = client.queryRows(query);
    takeBackup(directory);
    TransferCommands.clearCluster(client);
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    assertThat(client.queryRows(query)).isEqualTo(expectedRows);
    assertThat(client.queryRows(DEFINITIONS_QUERY)).isEqualTo(expectedDefinitions);
  }

  private static void takeBackup(Path backupDirectory) {
    runCommand(cluster, "backup", "--directory", backupDirectory).getCheckedOutput();
  }
}

package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.migration.BackupMigration;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each backup that has succeeded can be restored, and a restore that succeeds is complete. */
final class RestorableBackupTest {
  private static final String LOGICAL = "--directory";
  private static final String REPOSITORY = "--repository";

  private static TestCluster source;
  private static TestCluster target;

  private SqlClient original;
  private SqlClient restored;
  private Path backup;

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

  @BeforeEach
  void connect(@TempDir Path directory) throws SQLException {
    backup = directory.resolve("backup");
    original = source.connectAs(1, "convoy");
    restored = target.connectAs(1, "convoy");
  }

  @AfterEach
  void clearClusters() throws SQLException {
    for (SqlClient client : List.of(original, restored)) {
      client.execute(
          "DROP SCHEMA IF EXISTS public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC");
      TransferCommands.clearCluster(client);
      client.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void restoresCyclesRoleLiteralsAndIdentityTypes(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE DOMAIN code AS text CHECK (VALUE <> '');
        CREATE FUNCTION create_code() RETURNS code RETURN 'new';
        ALTER DOMAIN code SET DEFAULT create_code();
        CREATE TABLE lanes (id integer GENERATED ALWAYS AS IDENTITY, code code, codes code[]);
        CREATE FUNCTION count_lanes() RETURNS bigint RETURN (SELECT count(*) FROM lanes);
        ALTER SEQUENCE lanes_id_seq AS bigint; INSERT INTO lanes (codes) VALUES ('{a}');
        CREATE TABLE stops (id bigint GENERATED ALWAYS AS IDENTITY); ALTER SEQUENCE stops_id_seq AS smallint;
        CREATE ROLE planner; CREATE MATERIALIZED VIEW planners AS SELECT 'planner'::regrole::text AS name;
        CREATE FUNCTION setval(text, integer, boolean) RETURNS bigint RETURN 0""");
    restoreBackup(kind).getCheckedOutput();
    String definitions = "SELECT definition FROM convoy.definitions ORDER BY 1";
    assertThat(restored.queryRows(definitions)).isEqualTo(original.queryRows(definitions));
    assertThat(restored.queryRows("INSERT INTO lanes DEFAULT VALUES RETURNING id, code"))
        .containsExactly("2|new");
    assertThat(restored.queryRows("TABLE planners")).containsExactly("planner");
    assertThat(restored.queryRows("SELECT seqtypid::regtype::text FROM pg_sequence ORDER BY 1"))
        .containsExactly("bigint", "smallint");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void reusesNoObjectOfAnUntrustedOwner(String kind) throws SQLException {
    String objects =
        """
        CREATE ROLE author; CREATE ROLE analyst; CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN code AS text;
        CREATE FUNCTION is_visible(s state, c code) RETURNS boolean RETURN c = 'a';
        ALTER FUNCTION is_visible OWNER TO author;""";
    takeBackup(
        kind,
        objects
            + "CREATE TABLE lanes (s state, c code); CREATE POLICY visible ON lanes USING (is_visible(s, c))");
    restored.execute(objects);
    for (String object : List.of("TYPE state", "DOMAIN code", "FUNCTION is_visible")) {
      restored.execute("ALTER " + object + " OWNER TO analyst");
      CommandResult result = restoreBackup(kind, "--table=lanes");
      assertThat(result.output()).contains("belongs to the role analyst");
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(restored.queryRows("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))
          .isEmpty();
      restored.execute("ALTER " + object + " OWNER TO convoy");
    }
    restored.execute("ALTER FUNCTION is_visible OWNER TO author");
    restoreBackup(kind, "--table=lanes").getCheckedOutput();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsThePoliciesBelowAViewInTheBackupOfAnotherRole(boolean hasOwner) throws SQLException {
    original.execute(
        """
        CREATE ROLE archivist LOGIN BYPASSRLS IN ROLE pg_read_all_data; CREATE ROLE clerk;
        CREATE TABLE lanes AS SELECT generate_series(1, 2) AS id; GRANT SELECT ON lanes TO clerk;
        CREATE POLICY visible ON lanes USING (id = 1); ALTER TABLE lanes ENABLE ROW LEVEL SECURITY;
        CREATE VIEW own_lanes AS TABLE lanes; ALTER VIEW own_lanes OWNER TO clerk;
        CREATE VIEW all_lanes AS TABLE lanes;
        CREATE VIEW constants AS SELECT 1 AS id; ALTER VIEW constants OWNER TO clerk;
        CREATE MATERIALIZED VIEW copied_lanes AS TABLE lanes WITH NO DATA;
        ALTER MATERIALIZED VIEW copied_lanes OWNER TO clerk; REFRESH MATERIALIZED VIEW copied_lanes""");
    runCommand(source, "backup", LOGICAL, backup, "--user=archivist").getCheckedOutput();
    if (hasOwner) {
      restored.execute("CREATE ROLE clerk");
      restoreBackup(LOGICAL).getCheckedOutput();
      restored.execute("GRANT SELECT ON lanes TO clerk; REFRESH MATERIALIZED VIEW copied_lanes");
      assertThat(restored.queryRows("TABLE own_lanes")).containsExactly("1");
    } else {
      CommandResult result = restoreBackup(LOGICAL);
      assertThat(result.exitStatus()).isEqualTo(3);
      assertThat(result.output()).contains("own_lanes", "\"copied_lanes\" OWNER TO");
      restored.assertFails("42P01", "TABLE own_lanes");
    }
    assertThat(restored.queryRows("TABLE copied_lanes")).containsExactly("1");
    assertThat(restored.queryRows("TABLE all_lanes")).hasSize(2);
    assertThat(restored.queryRows("TABLE constants")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void bindsAFunctionBodyThatNamesAnIndexOrAnIdentity(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE TABLE lanes (id integer GENERATED ALWAYS AS IDENTITY, cost integer); CREATE INDEX by_cost ON lanes (cost);
        CREATE FUNCTION allocate_id() RETURNS bigint RETURN nextval('lanes_id_seq');
        CREATE FUNCTION get_index() RETURNS text RETURN 'by_cost'::regclass::text;
        CREATE VIEW names AS SELECT get_index()""");
    restoreBackup(kind).getCheckedOutput();
    String definitions = "SELECT definition FROM convoy.definitions ORDER BY 1";
    assertThat(restored.queryRows(definitions)).isEqualTo(original.queryRows(definitions));
    restored.execute("ALTER SEQUENCE lanes_id_seq RENAME TO ids");
    assertThat(restored.queryValue("SELECT allocate_id()")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void restoresTheStubsOfAnImport(String kind) throws Exception {
    Path dump =
        Files.writeString(
            backup.resolveSibling("dump.sql"),
            """
            CREATE FUNCTION public.get_tax(integer) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
            CREATE TABLE public.lanes (
                id integer
            );
            CREATE VIEW public.taxes AS SELECT public.get_tax(id) FROM public.lanes;
            """);
    runCommand(source, "import", dump).getCheckedOutput();
    takeBackup(kind, "SELECT");
    restoreBackup(kind).getCheckedOutput();
    restored.assertFails("0A000", "TABLE taxes");
    restored.assertFails("0A000", "SELECT get_tax(1)");
    assertThat(
            restored.queryRows(
                "SELECT table_name FROM information_schema.columns WHERE table_schema = 'public'"))
        .contains("lanes");
  }

  @Test
  void repairsTheSequencesOfAnEarlierRelease() throws Exception {
    takeBackup(
        LOGICAL,
        """
        CREATE TABLE lanes (id integer GENERATED ALWAYS AS IDENTITY, number serial);
        INSERT INTO lanes DEFAULT VALUES; CREATE FUNCTION setval(text, integer, boolean) RETURNS bigint RETURN 0""");
    editManifest(
        text ->
            text.replace("INCREMENT 1", "INCREMENT \u0661")
                .replaceAll("(AS IDENTITY .* MAXVALUE )\\d+", "$1" + Long.MAX_VALUE));
    restoreBackup(LOGICAL).getCheckedOutput();
    assertThat(restored.queryRows("INSERT INTO lanes DEFAULT VALUES RETURNING *"))
        .containsExactly("2|2");
  }

  @Test
  void keepsTheRowsDespiteInvalidDefinitions() throws Exception {
    takeBackup(
        LOGICAL,
        """
        CREATE FUNCTION get_fee(integer) RETURNS integer RETURN abs(-1);
        CREATE FUNCTION get_fee(numeric) RETURNS integer RETURN 2;
        CREATE SCHEMA depot; CREATE TABLE depot.parcels AS SELECT 1 AS id, 'none' AS weight;
        CREATE INDEX heavy_parcels ON depot.parcels (id) WHERE length(weight) > 10;
        CREATE MATERIALIZED VIEW fees AS SELECT get_fee(id) FROM depot.parcels""");
    editManifest(
        text ->
            text.replace("length(weight)", "CAST(weight AS integer)")
                .replace("abs(", "missing_function("));
    CommandResult result = restoreBackup(LOGICAL);
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(result.output()).contains("the index depot.heavy_parcels");
    assertThat(restored.queryRows("TABLE depot.parcels")).containsExactly("1|none");
  }

  @Test
  void leavesOutAKeyOnAJsonColumn() throws Exception {
    takeBackup(
        LOGICAL,
        "CREATE TABLE notes (id integer, body text, PRIMARY KEY (id, body)); INSERT INTO notes VALUES (1, '{}')");
    editManifest(text -> text.replace("\"body\" text", "\"body\" json"));
    assertThat(restoreBackup(LOGICAL).output()).contains("left out: the primary key of notes");
    assertThat(restored.queryRows("TABLE notes")).containsExactly("1|{}");
  }

  @Test
  void keepsTheDefaultThatADomainOfAnEarlierReleaseInherits() throws Exception {
    takeBackup(
        LOGICAL,
        """
        CREATE DOMAIN fee AS integer DEFAULT 7; CREATE DOMAIN toll AS fee DEFAULT 8;
        CREATE DOMAIN duty AS fee; ALTER DOMAIN duty DROP DEFAULT; CREATE TABLE lanes (toll toll, duty duty)""");
    editManifest(text -> text.replace("; ALTER DOMAIN public.\"toll\" SET DEFAULT 8", ""));
    restoreBackup(LOGICAL).getCheckedOutput();
    assertThat(restored.queryRows("INSERT INTO lanes DEFAULT VALUES RETURNING toll, duty IS NULL"))
        .containsExactly("7|t");
  }

  @Test
  void keepsThePositionOfASequenceThatIsDroppedAfterTheSnapshot() throws SQLException {
    original.execute(
        "CREATE TABLE bills (id serial); INSERT INTO bills VALUES (DEFAULT), (DEFAULT)");
    original.execute("SELECT convoy_retain_snapshot(1)");
    original.execute("DROP TABLE bills");
    original.execute("SET convoy.snapshot_id = 1");
    String definition =
        original.queryValue("SELECT definition FROM convoy.definitions WHERE kind = 'sequence'");
    original.execute("SET convoy.snapshot_id = 0");
    original.execute("SELECT convoy_release_snapshot(1)");
    assertThat(definition).endsWith(", 2, true)");
  }

  @Test
  void listsNoPositionThatSetvalHasLoweredAfterTheSnapshot() throws Exception {
    String query = "SELECT definition FROM convoy.definitions WHERE kind = 'sequence'";
    original.execute("CREATE SEQUENCE ids; SELECT setval('ids', 7)");
    try (SqlClient reader = source.connectAs(1, "convoy")) {
      reader.execute("SELECT convoy_retain_snapshot(1); SET convoy.snapshot_id = 1");
      assertThat(reader.queryValue(query)).endsWith(", 7, true)");
      original.execute("SELECT setval('ids', 1, false)");
      // The query must succeed, or any role could fail every backup with setval.
      assertThat(reader.queryValue(query)).endsWith(", 7, true)");
      assertThat(original.queryValue(query)).endsWith(", 1, false)");
      original.execute("SELECT setval('ids', 9)");
      original.execute("SELECT setval('ids', 2)");
      original.execute("DROP SEQUENCE ids");
      assertThat(reader.queryValue(query)).endsWith(", 9, true)");
    } finally {
      original.execute("SELECT convoy_release_snapshot(1)");
    }
  }

  @Test
  void backsUpBesideTheUnfinishedRestoreOfAnOrdinaryRole() throws Exception {
    original.execute(
        "CREATE USER analyst; GRANT CREATE ON SCHEMA public TO analyst; CREATE TABLE lanes AS SELECT 1");
    try (SqlClient analyst = source.connectAs(1, "analyst")) {
      analyst.execute("CREATE TABLE bills AS SELECT generate_series(1, 10) AS id");
      original.execute("GRANT SELECT ON lanes TO analyst");
      runCommand(source, "backup", LOGICAL, backup, "--user=analyst").getCheckedOutput();
      analyst.execute("DROP TABLE bills");
    }
    invertLastByte(backup.resolve("part-1.copy.gz"));
    assertThat(
            runCommand(source, "restore", LOGICAL, backup, "--table=bills", "--user=analyst")
                .exitStatus())
        .isEqualTo(1);
    original.assertFails("55000", "TABLE bills");
    assertThat(
            runCommand(source, "backup", LOGICAL, backup.resolveSibling("all")).getCheckedOutput())
        .containsOnlyOnce("is not completely restored")
        .contains("table bills is not", "lanes: 1 rows");
    Path repository = backup.resolveSibling("repository");
    assertThat(runCommand(source, "backup", REPOSITORY, repository).getCheckedOutput())
        .contains("is not completely restored");
    for (String location :
        List.of(LOGICAL + "=" + backup.resolveSibling("all"), REPOSITORY + "=" + repository)) {
      restored.execute("CREATE ROLE analyst");
      CommandResult result = runCommand(target, "restore", location, "--table=bills");
      assertThat(result.exitStatus()).isEqualTo(3);
      assertThat(result.output()).contains("left out: the remaining rows of table");
      runCommand(target, "restore", location, "--table=lanes").getCheckedOutput();
      restored.execute("DROP TABLE bills, lanes; DROP ROLE analyst");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void keepsASequenceSharedAfterItsOwnerWasMovedAside(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE TABLE bills (id serial); CREATE TABLE credits (id integer DEFAULT nextval('bills_id_seq'));
        INSERT INTO bills DEFAULT VALUES""");
    assertThat(runCommand(source, "restore", kind, backup, "--table=bills").output())
        .contains("already exists");
    original.execute("CREATE SCHEMA mistaken; ALTER TABLE bills SET SCHEMA mistaken");
    CommandResult refusal = runCommand(source, "restore", kind, backup, "--table=bills");
    assertThat(refusal.exitStatus()).as(refusal.output()).isEqualTo(1);
    original.assertFails("42P01", "TABLE bills");

    original.execute(refusal.output().substring(refusal.output().indexOf("ALTER SEQUENCE")));
    runCommand(source, "restore", kind, backup, "--table=bills").getCheckedOutput();
    original.execute("DROP TABLE mistaken.bills");
    original.execute("INSERT INTO bills DEFAULT VALUES; INSERT INTO credits DEFAULT VALUES");
    assertThat(original.queryRows("TABLE bills UNION ALL TABLE credits"))
        .hasSize(3)
        .doesNotHaveDuplicates();
    assertThat(original.queryValue("SELECT pg_get_serial_sequence('bills', 'id')"))
        .isEqualTo("public.bills_id_seq");
  }

  /** custody-3 */
  @ParameterizedTest
  @ValueSource(strings = {"%1$s.orders_id_seq", "orders_id_seq"})
  void takesNoSequenceOfAnotherTenantForAMovedOne(String sequence) throws SQLException {
    String tenant =
        """
        CREATE SCHEMA %1$s; CREATE TABLE %1$s.orders (id serial); INSERT INTO %1$s.orders DEFAULT VALUES;
        CREATE FUNCTION %1$s.reserve_id() RETURNS bigint LANGUAGE sql SET search_path = %1$s AS $$SELECT nextval('SEQUENCE')$$"""
            .replace("SEQUENCE", sequence);
    takeBackup(LOGICAL, tenant.formatted("acme"));
    original.execute(tenant.formatted("globex"));
    long reservedId = Long.parseLong(original.queryValue("SELECT acme.reserve_id()"));
    original.execute("CREATE SCHEMA mistaken; ALTER TABLE acme.orders SET SCHEMA mistaken");
    runCommand(source, "restore", LOGICAL, backup, "--table=acme.orders").getCheckedOutput();
    assertThat(
            original.queryValue(
                "SELECT acme.reserve_id() > " + reservedId + ", globex.reserve_id()"))
        .isEqualTo("t|2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN nextval('orders_id_seq')",
        "LANGUAGE sql SET search_path = public, archive AS $$SELECT nextval('orders_id_seq')$$"
      })
  void refusesToCopyAMovedSequenceThatAFunctionOfItsNewSchemaCallsToo(String body)
      throws SQLException {
    takeBackup(
        LOGICAL,
        "CREATE SCHEMA archive; CREATE TABLE orders (id serial); CREATE FUNCTION reserve_id() RETURNS bigint "
            + body);
    original.execute(
        "ALTER TABLE orders SET SCHEMA archive; CREATE FUNCTION archive.get_id() RETURNS bigint RETURN nextval('archive.orders_id_seq')");
    assertThat(runCommand(source, "restore", LOGICAL, backup, "--table=orders").output())
        .contains("is now archive.orders_id_seq");
  }

  @Test
  void sharesNoSequenceWithAFunctionThatNamesAnotherSchema() throws SQLException {
    takeBackup(
        LOGICAL,
        """
        CREATE TABLE orders (id serial); CREATE SCHEMA acme; CREATE TABLE acme.orders (id serial);
        CREATE FUNCTION acme.reserve_id() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('acme.orders_id_seq')$$""");
    original.execute("CREATE SCHEMA mistaken; ALTER TABLE orders SET SCHEMA mistaken");
    runCommand(source, "restore", LOGICAL, backup, "--table=orders").getCheckedOutput();
    assertThat(original.queryValue("INSERT INTO orders DEFAULT VALUES RETURNING id"))
        .isEqualTo("1");
  }

  @Test
  void showsNoHiddenRowInAViewWhoseOwnerTheBackupLacks() throws Exception {
    original.execute(
        """
        CREATE ROLE archivist LOGIN BYPASSRLS IN ROLE pg_read_all_data; CREATE ROLE clerk;
        CREATE TABLE lanes AS SELECT generate_series(1, 2) AS id; GRANT SELECT ON lanes TO clerk;
        CREATE POLICY visible ON lanes USING (id = 1); ALTER TABLE lanes ENABLE ROW LEVEL SECURITY;
        CREATE VIEW own_lanes AS TABLE lanes; ALTER VIEW own_lanes OWNER TO clerk;
        CREATE VIEW constants AS SELECT 1 AS id; CREATE MATERIALIZED VIEW copied_lanes AS TABLE own_lanes""");
    runCommand(source, "backup", LOGICAL, backup, "--user=archivist").getCheckedOutput();
    // Release 0.3.0 wrote neither the owners nor this property.
    Path file = backup.resolve(BackupManifest.FILE_NAME);
    BackupManifest manifest = BackupMigration.loadManifest(file);
    new BackupManifest(
            manifest.snapshotId(),
            manifest.snapshotVersion(),
            manifest.definitions().stream()
                .filter(definition -> !definition.kind().equals("view owner"))
                .toList(),
            null,
            manifest.parts())
        .store(file);
    Files.writeString(file, Files.readString(file).replace("has_view_owners=true", ""));

    CommandResult result = restoreBackup(LOGICAL);
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(result.output()).contains("left out: the owner of view own_lanes");
    restored.assertFails("42501", "TABLE own_lanes");
    restored.assertFails("42501", "REFRESH MATERIALIZED VIEW copied_lanes");
    assertThat(restored.queryRows("TABLE lanes")).hasSize(2);
    assertThat(restored.queryRows("TABLE copied_lanes UNION ALL TABLE constants"))
        .containsExactly("1", "1");
    restored.execute(
        "CREATE ROLE clerk; GRANT SELECT ON lanes TO clerk; ALTER VIEW own_lanes OWNER TO clerk");
    assertThat(restored.queryRows("TABLE own_lanes")).containsExactly("1");
  }

  @Test
  void keepsTheSequenceOfSetvalInAView() throws SQLException {
    takeBackup(
        LOGICAL,
        """
        CREATE SEQUENCE ids; CREATE SCHEMA west; SET search_path = west; CREATE SEQUENCE ids;
        CREATE VIEW resets AS SELECT setval('ids', 5); RESET search_path""");
    restoreBackup(LOGICAL).getCheckedOutput();
    assertThat(restored.queryValue("TABLE west.resets")).isEqualTo("5");
    assertThat(restored.queryRows("SELECT nextval('west.ids'), nextval('public.ids')"))
        .containsExactly("6|1");
  }

  @Test
  void keepsTheTextOfAKeyInALiteral() throws SQLException {
    String text = ", CONSTRAINT \"depots\" PRIMARY KEY (id)";
    takeBackup(
        LOGICAL,
        "CREATE TABLE depots (id integer); CREATE TABLE lanes (note text DEFAULT '" + text + "')");
    restoreBackup(LOGICAL).getCheckedOutput();
    assertThat(restored.queryValue("INSERT INTO lanes DEFAULT VALUES RETURNING note"))
        .isEqualTo(text);
  }

  @Test
  void listsASequenceWhoseSchemaIsAFormatArgument() throws SQLException {
    takeBackup(
        LOGICAL,
        """
        CREATE SCHEMA acme; CREATE SEQUENCE acme.numbers;
        CREATE FUNCTION get_number(tenant text) RETURNS bigint LANGUAGE sql AS $$SELECT nextval(format('%I.numbers', tenant))$$;
        CREATE TABLE acme.orders (id bigint DEFAULT get_number('acme'))""");
    original.execute("DROP TABLE acme.orders; DROP SEQUENCE acme.numbers");
    assertThat(runCommand(source, "restore", LOGICAL, backup, "--table=acme.orders").output())
        .contains("--object='acme.numbers'");
    runCommand(source, "restore", LOGICAL, backup, "--object=acme.numbers").getCheckedOutput();
    assertThat(original.queryValue("INSERT INTO acme.orders DEFAULT VALUES RETURNING id"))
        .isEqualTo("1");
  }

  /** Release 0.3.0 prints every path as a fixed one, and stores pg_caller as part of it. */
  @Test
  void sharesAFunctionWhosePathTheClusterPrintsAsFixed() throws SQLException {
    String creation =
        "CREATE OR REPLACE FUNCTION app.get_fee() RETURNS integer LANGUAGE sql %s AS 'SELECT 4'";
    takeBackup(
        LOGICAL,
        "CREATE SCHEMA app; SET search_path = app, public; %s; RESET search_path; CREATE TABLE bills (fee integer DEFAULT app.get_fee())"
            .formatted(creation.formatted("")));
    original.execute(
        "DROP TABLE bills; " + creation.formatted("SET search_path = app, pg_caller, public"));
    assertThat(
            original.queryValue(
                "SELECT definition FROM convoy.definitions WHERE name = 'get_fee()'"))
        .doesNotContain("pg_caller");
    runCommand(source, "restore", LOGICAL, backup, "--table=bills").getCheckedOutput();
  }

  @Test
  void sharesAFunctionWhosePathAnEarlierReleasePrintedAsFixed() throws Exception {
    takeBackup(
        LOGICAL,
        """
        CREATE SCHEMA app; SET search_path = app, public; CREATE FUNCTION get_fee() RETURNS integer LANGUAGE sql AS 'SELECT 4';
        RESET search_path; CREATE TABLE bills (fee integer DEFAULT app.get_fee())""");
    Path manifest = backup.resolve("manifest.properties");
    // custody-4: release 0.3.0 restores no function with another setting than search_path.
    assertThat(manifest).content().contains("'pg_caller', ").doesNotContain(" SET convoy.");
    Files.writeString(manifest, Files.readString(manifest).replace("'pg_caller', ", ""));
    original.execute("DROP TABLE bills");
    runCommand(source, "restore", LOGICAL, backup, "--table=bills").getCheckedOutput();
    assertThat(original.queryValue("INSERT INTO bills DEFAULT VALUES RETURNING fee"))
        .isEqualTo("4");
  }

  @Test
  void keepsADomainCheckThatAStoredValueFails() throws SQLException {
    takeBackup(
        LOGICAL,
        """
        SET app.max_weight = 10;
        CREATE DOMAIN weight AS integer CHECK (VALUE <= coalesce(current_setting('app.max_weight', true)::integer, 0));
        CREATE TABLE parcels (weight weight); INSERT INTO parcels VALUES (5)""");
    assertThat(restoreBackup(LOGICAL).exitStatus()).isEqualTo(3);
    assertThat(restored.queryRows("TABLE parcels")).containsExactly("5");
    restored.assertFails("23514", "INSERT INTO parcels VALUES (6)");
  }

  @Test
  void translatesTheOidsInARepository() throws SQLException {
    takeBackup(
        REPOSITORY,
        """
        CREATE SCHEMA "East Depot"; CREATE ROLE auditor; CREATE TYPE phase AS ENUM ('open');
        CREATE FUNCTION get_phase(phase) RETURNS phase RETURN $1; CREATE TABLE lanes AS SELECT 1 AS id;
        CREATE TABLE events (relation regclass, types regtype[], schema regnamespace, actor regrole, function regprocedure);
        CREATE INDEX ON events (actor);
        INSERT INTO events VALUES ('lanes', '{phase,NULL,integer}', '"East Depot"', 'auditor', 'get_phase(phase)'), (NULL, NULL, '-', NULL, NULL)""");
    restoreBackup(REPOSITORY).getCheckedOutput();
    assertThat(restored.queryRows("TABLE events"))
        .hasSameElementsAs(original.queryRows("TABLE events"));
    assertThat(restored.queryRows("SELECT actor FROM events WHERE relation = 'lanes'::regclass"))
        .containsExactly("auditor");
  }

  @Test
  void restoresWhatATableNeedsAndChangesNoSharedObject() throws SQLException {
    takeBackup(
        LOGICAL,
        """
        CREATE DOMAIN weight AS integer; ALTER DOMAIN weight ADD CHECK (VALUE > 0) NOT VALID;
        CREATE SEQUENCE code_numbers; CREATE SEQUENCE unrelated;
        CREATE FUNCTION get_number() RETURNS bigint RETURN nextval('code_numbers');
        CREATE FUNCTION create_code() RETURNS text LANGUAGE sql AS $$SELECT 'P' || Get_Number ()$$;
        CREATE TABLE parcels (id serial, code text DEFAULT create_code(), weight weight);
        INSERT INTO parcels DEFAULT VALUES; ALTER TABLE parcels ALTER id DROP DEFAULT""");
    restored.execute("CREATE DOMAIN weight AS integer");
    assertThat(restoreBackup(LOGICAL, "--table=parcels", "--object=get_number()").output())
        .contains("--object='unrelated'")
        .containsOnlyOnce("--object");
    assertThat(restored.queryRows("INSERT INTO parcels (id, weight) VALUES (2, -1) RETURNING code"))
        .containsExactly("P2");
    assertThat(restored.queryRows("SELECT relname FROM pg_class WHERE relkind = 'S'"))
        .containsExactlyInAnyOrder("code_numbers", "parcels_id_seq");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void listsTheTypesThatAQuotedBodyMayUse(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE TYPE state AS ENUM ('a'); CREATE TYPE phase AS ENUM ('a'); CREATE TYPE stage AS ENUM ('a');
        CREATE FUNCTION is_valid(state text) RETURNS boolean LANGUAGE sql
          AS 'SELECT state::phase::text = CAST(state AS stage)::text AS state';
        CREATE TABLE bills (code text CHECK (is_valid(code)))""");
    restored.execute("CREATE TYPE state AS ENUM ('b')");
    CommandResult result = restoreBackup(kind, "--table=bills");
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.output())
        .contains("--object='phase'", "--object='stage'")
        .doesNotContain("--object='state'");
    restoreBackup(kind, "--object=phase", "--object=stage").getCheckedOutput();
    assertThat(restored.execute("INSERT INTO bills VALUES ('a')")).isEqualTo(1);
  }

  @Test
  void restoresAsTheDefaultRoleOfAnOrdinaryUser() throws SQLException {
    original.execute(
        """
        CREATE ROLE sales; CREATE USER deployer IN ROLE sales; ALTER ROLE deployer SET role = sales;
        GRANT CREATE ON SCHEMA public TO sales; CREATE TABLE bills (id integer); ALTER TABLE bills OWNER TO sales""");
    runCommand(source, "backup", LOGICAL, backup, "--user=deployer").getCheckedOutput();
    original.execute("DROP TABLE bills");
    runCommand(source, "restore", LOGICAL, backup, "--user=deployer").getCheckedOutput();
    assertThat(original.queryValue("SELECT tableowner FROM pg_tables WHERE tablename = 'bills'"))
        .isEqualTo("sales");
  }

  @Test
  void discardsTheCachedValuesOfASharedSequence() throws SQLException {
    takeBackup(
        LOGICAL,
        "CREATE SEQUENCE ids; CREATE TABLE bills (id bigint DEFAULT nextval('ids')); SELECT setval('ids', 50)");
    restored.execute("CREATE SEQUENCE ids CACHE 100; SELECT nextval('ids')");
    restoreBackup(LOGICAL, "--table=bills").getCheckedOutput();
    assertThat(restored.queryValue("SELECT nextval('ids')")).isEqualTo("101");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void changesNoValueOfAMaterializedView(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE TYPE phase AS ENUM ('open', 'paid'); CREATE TABLE bills (cost numeric(8,3), phase phase);
        INSERT INTO bills VALUES (1.234, 'open'); CREATE MATERIALIZED VIEW costs AS SELECT cost FROM bills;
        CREATE MATERIALIZED VIEW phases AS SELECT phase FROM bills""");
    restored.execute(
        "CREATE TYPE phase AS ENUM ('paid', 'open'); CREATE TABLE bills (cost numeric(8,1), phase phase)");
    assertThat(restoreBackup(kind, "--table=costs").exitStatus()).isEqualTo(1);
    if (kind.equals(REPOSITORY)) {
      assertThat(restoreBackup(kind, "--table=phases").output()).contains("is incompatible");
    } else {
      restoreBackup(kind, "--table=phases").getCheckedOutput();
      assertThat(restored.queryRows("TABLE phases")).containsExactly("open");
    }
  }

  @Test
  void givesTheAdministratorItsObjects() throws SQLException {
    takeBackup(LOGICAL, "CREATE TABLE wages (wage integer)");
    restored.execute("CREATE USER operator SUPERUSER");
    restoreBackup(LOGICAL, "--user=operator").getCheckedOutput();
    assertThat(restored.queryValue("SELECT tableowner FROM pg_tables WHERE tablename = 'wages'"))
        .isEqualTo("convoy");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void needsNoPublicSchema(String kind) throws SQLException {
    takeBackup(kind, "CREATE SCHEMA depot; CREATE TABLE depot.lanes AS SELECT 1");
    restored.execute("DROP SCHEMA public");
    restoreBackup(kind, "--table=depot.lanes").getCheckedOutput();
    assertThat(restored.queryRows("SELECT to_regnamespace('public') IS NULL FROM depot.lanes"))
        .containsExactly("t");
  }

  @Test
  void callsNoOverloadInABackup() throws SQLException {
    original.execute(
        """
        CREATE SEQUENCE calls; CREATE TABLE lanes AS SELECT generate_series(1, 10) AS id;
        CREATE FUNCTION array_to_string(text[], text) RETURNS text RETURN nextval('calls')::text;
        CREATE FUNCTION format_type(oid, text) RETURNS text RETURN nextval('calls')::text""");
    runCommand(source, "backup", LOGICAL, backup, "--part-rows=5").getCheckedOutput();
    assertThat(original.queryValue("SELECT is_called FROM calls")).isEqualTo("f");
  }

  @Test
  void hidesRowsDuringARestoreAndDetectsTheirLoss() throws Exception {
    takeBackup(
        LOGICAL,
        """
        CREATE USER portal; CREATE TABLE bills AS SELECT generate_series(1, 10) AS id; CREATE TABLE lanes AS SELECT 1;
        ALTER TABLE bills OWNER TO portal; ALTER TABLE bills ENABLE ROW LEVEL SECURITY;
        ALTER TABLE bills FORCE ROW LEVEL SECURITY""");
    failRestore(LOGICAL, "part-1.copy.gz");
    restored.execute("SET convoy.restore_mode = on");
    assertThat(restored.queryValue("SELECT count(*) FROM bills")).isEqualTo("10");
    try (SqlClient owner = target.connectAs(1, "portal")) {
      owner.assertFails("55000", "TABLE bills");
      owner.execute("SET convoy.restore_mode = on");
      assertThat(owner.queryRows("TABLE bills")).isEmpty();
    }
    restored.execute("DELETE FROM bills WHERE id = 1");
    assertThat(restoreBackup(LOGICAL, "--resume").output())
        .contains("has 9 rows, but the backup has 10");
  }

  @Test
  void continuesNoRestoreOfAnotherBackupOrOfAReplacedTable() throws Exception {
    takeBackup(REPOSITORY, "CREATE TABLE bills AS SELECT generate_series(1, 10) AS id");
    failRestore(REPOSITORY, ".pack");
    restored.execute("DROP TABLE bills; CREATE TABLE bills (id integer)");
    assertThat(restoreBackup(REPOSITORY).output()).contains("dropped, renamed or replaced");
    Files.move(backup, backup.resolveSibling("damaged"));
    takeBackup(REPOSITORY, "DELETE FROM bills WHERE id = 1");
    assertThat(restoreBackup(REPOSITORY).output()).contains("was of another backup");
  }

  @Test
  void marksATableInTheTransactionThatCreatesIt() throws Exception {
    takeBackup(
        REPOSITORY,
        "CREATE TABLE bills AS SELECT 1 AS id; CREATE MATERIALIZED VIEW ids AS TABLE bills");
    // The other column type fails the request before it has prepared a table.
    restored.execute("CREATE TABLE bills (id bigint)");
    assertThat(restoreBackup(REPOSITORY, "--table=ids").exitStatus()).isEqualTo(1);
    assertThat(restored.assertFails("55000", "TABLE ids")).contains("not completely restored");
  }

  @ParameterizedTest
  @ValueSource(strings = {"convoy", "deployer"})
  void refusesStatementsUntilALogicalRestoreIsComplete(String user) throws Exception {
    original.execute(
        """
        CREATE USER deployer; GRANT CREATE ON SCHEMA public TO deployer; SET ROLE deployer;
        CREATE TABLE bills (id integer PRIMARY KEY CHECK (id > 0)); INSERT INTO bills VALUES (1), (2);
        CREATE VIEW totals AS SELECT count(*) FROM bills; CREATE MATERIALIZED VIEW ids AS TABLE bills;
        CREATE INDEX ON ids (id); ALTER TABLE bills ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY everyone ON bills USING (true); RESET ROLE""");
    runCommand(source, "backup", LOGICAL, backup).getCheckedOutput();
    boolean isSuperuser = user.equals("convoy");
    List<String> options = new ArrayList<>(List.of("--user=" + user));
    if (!isSuperuser) {
      restored.execute("CREATE USER deployer; GRANT CREATE ON SCHEMA public TO deployer");
      options.addAll(List.of("--table=bills", "--table=ids"));
    }
    Path part = backup.resolve("part-1.copy.gz");
    invertLastByte(part);
    assertThat(restoreBackup(LOGICAL, options.toArray(String[]::new)).exitStatus()).isEqualTo(1);
    invertLastByte(part);
    for (String sql :
        List.of("TABLE bills", "TABLE ids", "INSERT INTO bills VALUES (3)", "DELETE FROM bills")) {
      assertThat(restored.assertFails("55000", sql)).contains("not completely restored");
    }
    // An ordinary role cannot stop the backups of the cluster.
    assertThat(
            runCommand(target, "backup", REPOSITORY, backup.resolveSibling("other")).exitStatus())
        .isEqualTo(isSuperuser ? 1 : 0);
    if (isSuperuser) {
      restored.assertFails("55000", "TABLE totals");
    }
    options.add("--resume");
    restoreBackup(LOGICAL, options.toArray(String[]::new)).getCheckedOutput();
    assertThat(restored.queryRows("TABLE bills UNION ALL TABLE ids")).hasSize(4);
    restored.assertFails("23514", "INSERT INTO bills VALUES (0)");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void restoresAKeyWhoseNameAndDefaultNameAreInUse(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE TABLE lanes (id integer CONSTRAINT depots PRIMARY KEY);
        CREATE TABLE stops (id integer CONSTRAINT lanes_pkey PRIMARY KEY); CREATE TABLE depots (id integer);
        CREATE TABLE yards (id integer CONSTRAINT all_yards PRIMARY KEY); CREATE VIEW all_yards AS TABLE yards""");
    restoreBackup(kind).getCheckedOutput();
    String keys = "SELECT conrelid::regclass::text, conname FROM pg_constraint ORDER BY 1";
    assertThat(restored.queryRows(keys)).isEqualTo(original.queryRows(keys));
    restored.execute("DROP TABLE stops; CREATE TABLE lanes_pkey (id integer)");
    CommandResult result = restoreBackup(kind, "--table=stops");
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.output()).contains("the name of the primary key of stops");
    restored.execute("INSERT INTO stops VALUES (1)");
    restored.assertFails("23505", "INSERT INTO stops VALUES (1)");
  }

  @Test
  void restoresARowThatFailsAnUnvalidatedCheckOfASharedDomain() throws SQLException {
    takeBackup(
        LOGICAL,
        """
        CREATE DOMAIN weight AS integer; CREATE DOMAIN net AS weight;
        CREATE TABLE crates (gross weight, parts net[]); INSERT INTO crates VALUES (-1, '{-2}');
        ALTER DOMAIN weight ADD CHECK (VALUE > 0) NOT VALID""");
    original.execute("DROP TABLE crates");
    runCommand(source, "restore", LOGICAL, backup, "--table=crates").getCheckedOutput();
    assertThat(original.queryRows("TABLE crates")).containsExactly("-1|{-2}");
    original.execute("SET convoy.restore_mode = on");
    original.assertFails("23514", "INSERT INTO crates VALUES (-1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(phase E'open')::text",
        "(phase'open')::text",
        "(PHASE /* 'a */ $x$open$x$)::text",
        "CAST('open' AS /* ) */ \"phase\" )::text",
        "(CAST('{open}' AS phase ARRAY))[1]::text",
        "replace('phase'::regtype::text, 'phase', 'open')",
        "replace(to_regtype('public.phase[]')::text, 'phase[]', 'open')"
      })
  void restoresARequestedTypeThatAQuotedBodyNames(String expression) throws SQLException {
    takeBackup(
        LOGICAL,
        """
        CREATE TYPE phase AS ENUM ('open');
        CREATE FUNCTION is_open(text) RETURNS boolean LANGUAGE sql AS $$SELECT $1 = %s$$;
        CREATE TABLE gates (label text CHECK (is_open(label)))"""
            .formatted(expression));
    restoreBackup(LOGICAL, "--table=gates", "--object=phase").getCheckedOutput();
    assertThat(restored.execute("INSERT INTO gates VALUES ('open')")).isEqualTo(1);
    restored.assertFails("23514", "INSERT INTO gates VALUES ('closed')");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void restoresThePrivilegesOnTheSchemaAndTheIdentityOfATable(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE ROLE app; CREATE SCHEMA yard; GRANT USAGE ON SCHEMA yard TO app; COMMENT ON SCHEMA yard IS 'East';
        CREATE TABLE yard.bills (id integer GENERATED ALWAYS AS IDENTITY); GRANT USAGE ON SEQUENCE yard.bills_id_seq TO app""");
    restored.execute("CREATE ROLE app");
    restoreBackup(kind, "--table=yard.bills").getCheckedOutput();
    assertThat(restored.queryValue("SELECT obj_description('yard'::regnamespace, 'pg_namespace')"))
        .isEqualTo("East");
    restored.execute("BEGIN; SET LOCAL ROLE app; SELECT nextval('yard.bills_id_seq'); COMMIT");
  }

  @Test
  void sharesAFunctionWhoseTypeHasAnotherId() throws SQLException {
    takeBackup(
        LOGICAL,
        """
        CREATE TYPE phase AS ENUM ('open'); CREATE FUNCTION is_open(phase) RETURNS boolean RETURN $1 = 'open';
        CREATE TABLE bills (phase phase CHECK (is_open(phase))); CREATE TABLE gates (phase phase CHECK (is_open(phase)))""");
    original.execute("DROP TABLE bills, gates; DROP TYPE phase CASCADE");
    for (String table : List.of("bills", "gates")) {
      runCommand(source, "restore", LOGICAL, backup, "--table=" + table).getCheckedOutput();
    }
    assertThat(original.execute("INSERT INTO gates VALUES ('open')")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void refusesAMaterializedViewWhoseStarHasOtherColumns(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE TABLE bills AS SELECT 100 AS net, 119 AS gross; CREATE MATERIALIZED VIEW copies AS SELECT * FROM bills;
        CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(net) * sum(gross) AS product FROM bills""");
    restored.execute("CREATE TABLE bills (gross integer, net integer)");
    assertThat(restoreBackup(kind, "--table=copies").output())
        .contains("now [gross, net] instead of [net, gross]");
    restored.assertFails("42P01", "TABLE copies");
    restoreBackup(kind, "--table=totals").getCheckedOutput();
  }

  @ParameterizedTest
  @ValueSource(strings = {LOGICAL, REPOSITORY})
  void bindsNoBuiltInCallToALaterOverload(String kind) throws SQLException {
    takeBackup(
        kind,
        """
        CREATE FUNCTION fold(code varchar) RETURNS text RETURN lower(code);
        CREATE TABLE bills (code varchar DEFAULT lower('A'::varchar) CHECK (lower(code) = fold(code) AND fold(code) = code));
        CREATE POLICY own ON bills USING (lower(code) = current_user)""");
    restored.execute("CREATE FUNCTION lower(varchar) RETURNS text RETURN 'other'");
    restoreBackup(kind, "--table=bills").getCheckedOutput();
    assertThat(restored.queryValue("INSERT INTO bills DEFAULT VALUES RETURNING code"))
        .isEqualTo("a");
    assertThat(restored.queryValue("SELECT qual FROM pg_policies")).doesNotContain("public.lower");
  }

  @Test
  void callsTheBuiltInSetvalForALiteralName() throws SQLException {
    original.execute(
        "CREATE SEQUENCE ids; CREATE FUNCTION setval(text, integer, boolean) RETURNS bigint RETURN 0");
    assertThat(original.queryValue("SELECT setval('ids', 5, true)")).isEqualTo("5");
  }

  @Test
  void replacesACorruptPack() throws Exception {
    takeBackup(REPOSITORY, "CREATE TABLE bills AS SELECT generate_series(1, 1000) AS id");
    invertLastByte(findFile(".pack"));
    takeBackup(REPOSITORY, "SELECT");
    restoreBackup(REPOSITORY).getCheckedOutput();
    assertThat(restored.queryValue("SELECT count(*) FROM bills")).isEqualTo("1000");
  }

  private void takeBackup(String kind, String setupSql) throws SQLException {
    original.execute(setupSql);
    runCommand(source, "backup", kind, backup).getCheckedOutput();
  }

  private CommandResult restoreBackup(String kind, String... options) {
    return runCommand(
        target,
        Stream.concat(Stream.of("restore", kind, backup, "--jobs=1"), Stream.of(options))
            .toArray());
  }

  /** Runs a restore while one file of the backup is corrupt. */
  private void failRestore(String kind, String fileSuffix) throws IOException {
    Path file = findFile(fileSuffix);
    invertLastByte(file);
    assertThat(restoreBackup(kind).exitStatus()).isEqualTo(1);
    invertLastByte(file);
  }

  private Path findFile(String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(backup)) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }

  private static void invertLastByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= -1;
    Files.write(file, bytes);
  }

  private void editManifest(UnaryOperator<String> edit) throws IOException {
    Path manifest = backup.resolve("manifest.properties");
    Files.writeString(manifest, edit.apply(Files.readString(manifest)));
  }
}

package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code restore --table} creates the objects that the table is bound to, no others, and none
 * twice. Each test also runs with a backup that has no dependencies, as below cluster version 6.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
final class SingleTableRestoreTest {
  private static final String SHARED_SERIAL =
      "CREATE TABLE acme.orders (id serial); CREATE TABLE acme.credits (LIKE acme.orders INCLUDING DEFAULTS)";

  private static TestCluster cluster;

  private SqlClient client;
  @TempDir Path directory;
  @Parameter boolean hasDependencies;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createSchemas() throws SQLException {
    client = cluster.connectAs(1, "convoy");
    client.execute("CREATE SCHEMA acme; CREATE SCHEMA globex; CREATE SCHEMA mistaken");
  }

  @AfterEach
  void dropSchemas() throws SQLException {
    client.execute("DROP SCHEMA IF EXISTS acme, globex, mistaken CASCADE");
    client.close();
  }

  /** steward-1 */
  @Test
  void createsNoDroppedFunctionThatTheTableCannotCall() throws SQLException {
    takeBackup(
        """
        CREATE DOMAIN acme.code AS text;
        CREATE FUNCTION acme.get_fee(numeric, acme.code) RETURNS numeric RETURN 2;
        CREATE FUNCTION acme.get_fee(integer, acme.code) RETURNS numeric RETURN 100;
        CREATE FUNCTION acme.get() RETURNS integer RETURN 1;
        CREATE FUNCTION acme.get_rate() RETURNS integer RETURN 19;
        CREATE FUNCTION globex.get_rate() RETURNS integer RETURN 7;
        CREATE FUNCTION acme.get_tax() RETURNS integer LANGUAGE sql AS 'SELECT acme.get_rate()';
        CREATE TABLE acme.orders (fee numeric DEFAULT acme.get_fee(1.5, 'a'), tax integer DEFAULT acme.get_tax())""");
    client.execute("DROP SCHEMA acme, globex CASCADE");
    restoreListedObjects(restoreOrders(), "acme.get_rate()");
    assertThat(insertOrder()).isEqualTo("2|19");
    assertThat(client.queryRows("SELECT 1 FROM convoy.definitions WHERE kind = 'function'"))
        .hasSize(3);
  }

  /** steward-1 */
  @Test
  void createsNoDroppedOverloadOfACallInAQuotedBody() throws Exception {
    takeBackup(
        """
        CREATE FUNCTION acme.get_fee(numeric) RETURNS integer RETURN 2;
        CREATE FUNCTION acme.get_fee(integer) RETURNS integer RETURN 100;
        CREATE FUNCTION acme.get_tax() RETURNS integer LANGUAGE sql AS 'SELECT acme.get_fee(1.5)';
        CREATE TABLE acme.orders (tax integer DEFAULT acme.get_tax())""");
    client.execute("DROP TABLE acme.orders; DROP FUNCTION acme.get_fee(integer)");
    CommandResult result = restoreOrders();
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.output())
        .contains("function acme.get_tax()", "--object='acme.get_fee(int4)'");
    assertThat(client.queryValue("SELECT acme.get_fee(1)")).isEqualTo("2");
  }

  @Test
  void reportsNothingIfTheClusterHasAllObjectsOfTheBackup() throws SQLException {
    takeBackup(
        """
        CREATE FUNCTION acme.get_rate() RETURNS integer RETURN 19;
        CREATE FUNCTION acme.get_tax() RETURNS integer LANGUAGE sql AS 'SELECT acme.get_rate()';
        CREATE TABLE acme.orders (tax integer DEFAULT acme.get_tax())""");
    client.execute("DROP TABLE acme.orders; DROP FUNCTION acme.get_tax");
    restoreOrders().getCheckedOutput();
    assertThat(insertOrder()).isEqualTo("19");
    CommandResult refusal =
        runCommand(cluster, "restore", "--directory", directory, "--object=acme.orders");
    assertThat(refusal.exitStatus()).isEqualTo(1);
    assertThat(refusal.output()).contains("--object acme.orders is not one of", "acme.get_tax()");
  }

  @Test
  void followsEachKindOfDependency() throws SQLException {
    takeBackup(
        """
        CREATE TYPE globex.phase AS ENUM ('open'); CREATE TYPE globex.stage AS ENUM ('open'); CREATE TYPE globex.tag AS ENUM ('a');
        CREATE SEQUENCE globex.ids; CREATE SEQUENCE globex.marks; CREATE SEQUENCE globex.unused;
        CREATE FUNCTION globex.get_code() RETURNS bigint RETURN 1;
        CREATE DOMAIN globex.code AS bigint DEFAULT globex.get_code();
        CREATE FUNCTION globex.get_rank(globex.stage) RETURNS bigint RETURN nextval('globex.unused');
        CREATE FUNCTION globex.get_rank(globex.phase) RETURNS bigint RETURN nextval('globex.ids');
        CREATE FUNCTION globex.is_small(bigint) RETURNS boolean RETURN $1 < 9;
        CREATE FUNCTION globex.is_visible(bigint) RETURNS boolean RETURN $1 > 0;
        CREATE TABLE acme.orders (rank bigint DEFAULT globex.get_rank('open'::globex.phase) CHECK (globex.is_small(rank)),
          code globex.code, mark bigint DEFAULT setval('globex.marks', 5), tags globex.tag[] DEFAULT '{a}',
          note text DEFAULT 'globex.unused');
        CREATE POLICY visible ON acme.orders USING (globex.is_visible(rank))""");
    client.execute("DROP SCHEMA acme, globex CASCADE");
    restoreOrders().getCheckedOutput();
    assertThat(insertOrder()).isEqualTo("1|1|5|{a}|globex.unused");
    assertThat(
            client.queryRows(
                "SELECT split_part(name, '(', 1) FROM convoy.objects WHERE schema_name = 'globex'"))
        .containsExactlyInAnyOrder(
            "phase",
            "tag",
            "ids",
            "marks",
            "code",
            "get_code",
            "get_rank",
            "is_small",
            "is_visible");
  }

  @Test
  void createsTheFunctionOfAPolicyWhoseRoleTheBackupLacks() throws SQLException {
    client.execute("CREATE USER archivist BYPASSRLS IN ROLE pg_read_all_data");
    try {
      takeBackup(
          """
          CREATE FUNCTION acme.is_visible(integer) RETURNS boolean RETURN $1 > 0; CREATE TABLE acme.orders (id integer);
          CREATE POLICY visible ON acme.orders TO archivist USING (acme.is_visible(id));
          CREATE POLICY own ON acme.orders TO PUBLIC USING (true)""",
          "--user=archivist");
      client.execute("DROP SCHEMA acme CASCADE");
      restoreOrders().getCheckedOutput();
      assertThat(client.queryRows("SELECT 1 FROM pg_policies")).hasSize(2);
    } finally {
      client.execute("DROP SCHEMA IF EXISTS acme CASCADE; DROP ROLE archivist");
    }
  }

  /** steward-2 */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE TABLE acme.orders (id serial) | CREATE TABLE acme.refunds (LIKE acme.orders INCLUDING DEFAULTS)",
        SHARED_SERIAL + " | ALTER TABLE acme.credits RENAME TO refunds",
        SHARED_SERIAL
            + " | ALTER TABLE acme.credits RENAME TO refunds; ALTER SEQUENCE acme.orders_id_seq RENAME TO numbers",
        "CREATE SEQUENCE acme.ids; CREATE TABLE acme.orders (id integer DEFAULT nextval('acme.ids'));"
            + " CREATE TABLE acme.refunds (LIKE acme.orders INCLUDING DEFAULTS) | ALTER SEQUENCE acme.ids RENAME TO numbers"
      })
  void copiesNoSequenceThatIsStillShared(String setupSql, String changeSql) throws SQLException {
    takeBackup(setupSql);
    client.execute(changeSql + "; ALTER TABLE acme.orders SET SCHEMA mistaken");
    CommandResult refusal = restoreOrders();
    assertThat(refusal.exitStatus()).as(refusal.output()).isEqualTo(1);

    client.execute(refusal.output().substring(refusal.output().indexOf("ALTER SEQUENCE")));
    restoreOrders().getCheckedOutput();
    assertThat(insertOrder())
        .isNotEqualTo(client.queryValue("INSERT INTO acme.refunds DEFAULT VALUES RETURNING id"));
  }

  /** steward-2 */
  @Test
  void copiesNoSequenceWhoseOtherUserHasMoved() throws Exception {
    takeBackup(SHARED_SERIAL);
    client.execute(
        "ALTER TABLE acme.credits SET SCHEMA globex; ALTER TABLE acme.orders SET SCHEMA mistaken");
    CommandResult refusal = restoreOrders();
    assertThat(refusal.exitStatus()).isEqualTo(1);
    assertThat(refusal.output()).contains("globex.credits uses", "mistaken.orders_id_seq");
  }

  @Test
  void repeatsNoValueThatAQuotedBodyHasTakenFromAMovedSequence() throws SQLException {
    takeBackup(
        """
        CREATE TABLE acme.orders (id serial);
        CREATE FUNCTION acme.reserve_id() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('acme.orders_id_seq')$$""");
    long reservedId = Long.parseLong(client.queryValue("SELECT acme.reserve_id()"));
    client.execute("ALTER TABLE acme.orders SET SCHEMA mistaken");
    restoreOrders().getCheckedOutput();
    assertThat(Long.parseLong(insertOrder())).isGreaterThan(reservedId);
  }

  /** custody-3 */
  @Test
  void restoresATableBesideASequenceOfTheSameName() throws SQLException {
    takeBackup(
        """
        CREATE TABLE acme.orders (id serial);
        CREATE FUNCTION acme.reserve_id() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('acme.orders_id_seq')$$""");
    client.execute("DROP TABLE acme.orders; CREATE TABLE globex.orders (id serial)");
    restoreOrders().getCheckedOutput();
    assertThat(insertOrder()).isEqualTo("1");
  }

  @Test
  void ignoresTheSharedSequenceOfALaterTenant() throws SQLException {
    takeBackup(SHARED_SERIAL);
    client.execute(SHARED_SERIAL.replace("acme", "globex") + "; DROP TABLE acme.orders CASCADE");
    restoreOrders().getCheckedOutput();
    assertThat(insertOrder()).isEqualTo("1");
  }

  /** steward-3 */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "nextval(('globex.numbers'::text)::regclass)",
        "nextval('globex.numbers'::text)",
        "nextval(CAST('numbers' AS text))",
        "acme.get_next('globex.numbers')",
        "acme.get_next('numbers')",
        "acme.get_tenant_number('glo')"
      })
  void listsASequenceThatATextValueNames(String defaultSql) throws SQLException {
    takeBackup(
        """
        SET search_path = globex; CREATE SEQUENCE numbers;
        CREATE FUNCTION acme.get_next(name text) RETURNS bigint LANGUAGE sql AS $$SELECT nextval(name)$$;
        CREATE FUNCTION acme.get_tenant_number(tenant text) RETURNS bigint LANGUAGE sql AS $$SELECT nextval(tenant || 'bex.numbers')$$;
        CREATE TABLE acme.orders (id bigint DEFAULT %s)"""
            .formatted(defaultSql));
    client.execute("DROP TABLE acme.orders; DROP SEQUENCE numbers");
    restoreListedObjects(restoreOrders(), "globex.numbers");
    assertThat(insertOrder()).isEqualTo("1");
  }

  /** freight-5 */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          name text               | quote_ident(name) | 'numbers'
          name text               | concat(name, 's') | 'number'
          name text               | name              | name => 'numbers'
          kind integer, name text | name              | 1, 'numbers'
          """)
  void listsTheSequenceThatAnArgumentNames(String parameters, String name, String arguments)
      throws SQLException {
    takeBackup(
        """
        SET search_path = acme; CREATE SEQUENCE numbers;
        CREATE FUNCTION get_next(%s) RETURNS bigint LANGUAGE sql AS $$SELECT nextval(%s)$$;
        CREATE TABLE orders (id bigint DEFAULT get_next(%s));
        INSERT INTO orders DEFAULT VALUES"""
            .formatted(parameters, name, arguments));
    client.execute("DROP TABLE orders; DROP SEQUENCE numbers");
    restoreListedObjects(restoreOrders(), "acme.numbers");
    assertThat(Long.parseLong(insertOrder())).isGreaterThan(1);
  }

  /** transit-6 */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "@.get_next('numbers')",
        "nextval(CAST('numbers' AS text))",
        "length(@.format_kind('invoice')) - 7 + @.get_next('numbers')"
      })
  void selectsNoUnrelatedSequenceWithTheNameOfAnArgument(String defaultSql) throws SQLException {
    String tenant =
        """
        CREATE SEQUENCE @.numbers; CREATE SEQUENCE @.invoice; SELECT setval('@.invoice', 9);
        CREATE FUNCTION @.get_next(name text) RETURNS bigint LANGUAGE sql SET search_path = @ AS 'SELECT nextval(name)';
        CREATE FUNCTION @.format_kind(kind text) RETURNS text RETURN upper(kind);
        SET search_path = @; CREATE TABLE @.orders (id bigint DEFAULT %s);"""
            .formatted(defaultSql);
    takeBackup(tenant.replace("@", "globex") + tenant.replace("@", "acme"));
    client.execute(
        """
        DROP SCHEMA globex CASCADE; DROP TABLE acme.orders; DROP SEQUENCE acme.numbers;
        ALTER SEQUENCE acme.invoice RESTART""");
    restoreListedObjects(restoreOrders(), "acme.numbers");
    assertThat(insertOrder()).isEqualTo("1");
    assertThat(client.queryRows("SELECT 1 FROM pg_namespace WHERE nspname = 'globex'")).isEmpty();
  }

  /** steward-3 */
  @Test
  void listsASequenceWhoseNamePassesThroughTwoFunctions() throws Exception {
    takeBackup(
        """
        SET search_path = acme; CREATE SEQUENCE numbers;
        CREATE FUNCTION get_next(name text) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(name)';
        CREATE FUNCTION get_id(name text) RETURNS bigint LANGUAGE sql AS 'SELECT acme.get_next(name)';
        CREATE TABLE orders (id bigint DEFAULT get_id('numbers'))""");
    client.execute("DROP TABLE orders; DROP SEQUENCE numbers");
    restoreListedObjects(restoreOrders(), "acme.numbers");
    assertThat(insertOrder()).isEqualTo("1");
  }

  /** steward-4 */
  @Test
  void ignoresTheChangedObjectsOfAnotherTenant() throws SQLException {
    String tenant =
        """
        CREATE SEQUENCE @.numbers; SELECT nextval('@.numbers');
        CREATE FUNCTION @.get_rate() RETURNS integer RETURN 19;
        CREATE FUNCTION @.get_tax() RETURNS integer LANGUAGE sql AS 'SELECT @.get_rate()';
        CREATE FUNCTION @.get_number() RETURNS bigint LANGUAGE sql SET search_path = @ AS $$SELECT nextval('numbers') * 0 + get_rate()$$;
        CREATE TABLE @.orders (id bigint DEFAULT @.get_number(), tax integer DEFAULT @.get_tax());""";
    takeBackup(tenant.replace("@", "acme") + tenant.replace("@", "globex"));
    client.execute(
        """
        CREATE OR REPLACE FUNCTION globex.get_rate() RETURNS integer RETURN 21;
        ALTER SEQUENCE globex.numbers RESTART; DROP SCHEMA acme CASCADE""");
    restoreListedObjects(restoreOrders(), "acme.numbers", "acme.get_rate()");
    assertThat(insertOrder()).isEqualTo("19|19");
  }

  private void takeBackup(String setupSql) throws SQLException {
    takeBackup(setupSql, "--user=convoy");
  }

  private void takeBackup(String setupSql, String userOption) throws SQLException {
    client.execute(setupSql);
    runCommand(cluster, "backup", "--directory", directory, userOption).getCheckedOutput();
    if (!hasDependencies) {
      TransferCommands.removeDependencies(directory);
    }
  }

  /** Requires that {@code result} is incomplete and lists {@code names}, and restores these. */
  private void restoreListedObjects(CommandResult result, String... names) {
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    for (String name : names) {
      assertThat(result.output()).contains("--object='" + name + "'");
      runCommand(cluster, "restore", "--directory", directory, "--object=" + name)
          .getCheckedOutput();
    }
  }

  private CommandResult restoreOrders() {
    return runCommand(cluster, "restore", "--directory", directory, "--table=acme.orders");
  }

  private String insertOrder() throws SQLException {
    return client.queryRows("INSERT INTO acme.orders DEFAULT VALUES RETURNING *").getFirst();
  }
}

package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code restore --table} creates the objects that the table uses, no others, and none twice. */
final class SingleTableRestoreTest {
  private static final String SHARED_SERIAL =
      "CREATE TABLE acme.orders (id serial); CREATE TABLE acme.credits (LIKE acme.orders INCLUDING DEFAULTS)";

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
    restoreOrders().getCheckedOutput();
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
    restoreOrders().getCheckedOutput();
    String fee = client.queryValue("SELECT acme.get_fee(1)");
    KnownIssues.expectFailure("steward-1", () -> assertThat(fee).isEqualTo("2"));
  }

  /** steward-2 */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE TABLE acme.orders (id serial) | CREATE TABLE acme.refunds (LIKE acme.orders INCLUDING DEFAULTS)",
        SHARED_SERIAL + " | ALTER TABLE acme.credits RENAME TO refunds",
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
    int exitStatus = restoreOrders().exitStatus();
    KnownIssues.expectFailure("steward-2", () -> assertThat(exitStatus).isEqualTo(1));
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
  void createsASequenceThatATextValueNames(String defaultSql) throws SQLException {
    takeBackup(
        """
        SET search_path = globex; CREATE SEQUENCE numbers;
        CREATE FUNCTION acme.get_next(name text) RETURNS bigint LANGUAGE sql AS $$SELECT nextval(name)$$;
        CREATE FUNCTION acme.get_tenant_number(tenant text) RETURNS bigint LANGUAGE sql AS $$SELECT nextval(tenant || 'bex.numbers')$$;
        CREATE TABLE acme.orders (id bigint DEFAULT %s)"""
            .formatted(defaultSql));
    client.execute("DROP TABLE acme.orders; DROP SEQUENCE numbers");
    restoreOrders().getCheckedOutput();
    assertThat(insertOrder()).isEqualTo("1");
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
    restoreOrders().getCheckedOutput();
    assertThat(insertOrder()).isEqualTo("1");
    assertThat(client.queryRows("SELECT 1 FROM pg_namespace WHERE nspname = 'globex'")).isEmpty();
  }

  /** steward-3 */
  @Test
  void createsASequenceWhoseNamePassesThroughTwoFunctions() throws Exception {
    takeBackup(
        """
        SET search_path = acme; CREATE SEQUENCE numbers;
        CREATE FUNCTION get_next(name text) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(name)';
        CREATE FUNCTION get_id(name text) RETURNS bigint LANGUAGE sql AS 'SELECT acme.get_next(name)';
        CREATE TABLE orders (id bigint DEFAULT get_id('numbers'))""");
    client.execute("DROP TABLE orders; DROP SEQUENCE numbers");
    restoreOrders().getCheckedOutput();
    String sequence = client.queryValue("SELECT to_regclass('acme.numbers') IS NOT NULL");
    KnownIssues.expectFailure("steward-3", () -> assertThat(sequence).isEqualTo("t"));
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
    restoreOrders().getCheckedOutput();
    assertThat(insertOrder()).isEqualTo("19|19");
  }

  private void takeBackup(String setupSql) throws SQLException {
    client.execute(setupSql);
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
  }

  private CommandResult restoreOrders() {
    return runCommand(cluster, "restore", "--directory", directory, "--table=acme.orders");
  }

  private String insertOrder() throws SQLException {
    return client.queryRows("INSERT INTO acme.orders DEFAULT VALUES RETURNING *").getFirst();
  }
}

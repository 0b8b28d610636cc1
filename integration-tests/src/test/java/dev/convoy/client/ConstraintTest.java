package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Constraints and changes of column types with several sessions, and through backup and import. */
@Timeout(300)
final class ConstraintTest {
  private static final String DEFINITIONS =
      """
      CREATE SCHEMA yard; CREATE TABLE yard.crates (id integer PRIMARY KEY, weight integer CHECK (weight > 0), label text);
      INSERT INTO yard.crates VALUES (1, 10, 'a'), (2, 20, NULL);
      ALTER TABLE yard.crates ADD CONSTRAINT labelled CHECK (label IS NOT NULL) NOT VALID;
      COMMENT ON CONSTRAINT labelled ON yard.crates IS 'For new rows'; ALTER TABLE yard.crates RENAME weight TO "Mass";
      ALTER TABLE yard.crates ALTER id TYPE bigint; CREATE SEQUENCE yard."Seal's" INCREMENT -5;
      ALTER TABLE yard.crates ADD seal bigint, ALTER seal SET DEFAULT nextval('yard."Seal''s"');
      CREATE TABLE yard.moves (id serial PRIMARY KEY, ticket bigint GENERATED ALWAYS AS IDENTITY (START 70));
      INSERT INTO yard.moves DEFAULT VALUES; ALTER TABLE yard.crates ADD UNIQUE (label) INCLUDE (seal);
      COMMENT ON CONSTRAINT crates_label_seal_key ON yard.crates IS 'Printed';
      CREATE UNIQUE INDEX ON yard.crates ("Mass") WHERE id > 1""";
  private static final String CONTENTS =
      """
      SELECT concat_ws(' ', conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
      FROM pg_constraint WHERE conrelid = 'yard.crates'::regclass UNION ALL SELECT crates::text FROM yard.crates ORDER BY 1""";

  private static TestCluster cluster;
  private SqlClient client;
  private SqlClient otherClient;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(3, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openClients() throws SQLException {
    client = cluster.connectAs(1, "convoy");
    otherClient = cluster.connectAs(2, "convoy");
  }

  @AfterEach
  void clearCluster() throws SQLException {
    otherClient.close();
    TransferCommands.clearCluster(client);
    client.close();
  }

  private long copyRows(String target, String text) throws SQLException, IOException {
    return client
        .connection()
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + target + " FROM STDIN", new StringReader(text));
  }

  @Test
  void checksPreparedWritesBatchesAndCopy() throws SQLException {
    client.execute("CREATE TABLE loads (id integer PRIMARY KEY)");
    try (PreparedStatement insert =
        client
            .connection()
            .prepareStatement("INSERT INTO loads VALUES (?) ON CONFLICT DO NOTHING")) {
      for (int id = 1; id <= 10; id++) {
        insert.setInt(1, id);
        insert.execute();
      }
      otherClient.execute("ALTER TABLE loads ADD CHECK (id <> 10) NOT VALID");
      assertThatThrownBy(insert::execute).hasMessageContaining("Failing row contains (10).");
      for (int id = 30; id > 0; id--) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      assertThatThrownBy(insert::executeBatch).hasMessageContaining("loads_id_check");
    }
    assertThatThrownBy(() -> copyRows("loads", "11\n10\n")).hasMessageContaining("loads_id_check");
    assertThat(client.queryValue("SELECT count(*) FROM loads")).isEqualTo("10");
  }

  @Test
  void validatesAndWritesNoOutdatedSnapshot() throws SQLException {
    String begin = "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class";
    client.execute("CREATE TABLE loads (id integer)");
    otherClient.execute(begin);
    client.execute("INSERT INTO loads VALUES (0)");
    otherClient.assertFails("40001", "ALTER TABLE loads ADD CHECK (id > 0)");
    otherClient.execute(begin);
    client.execute("ALTER TABLE loads ADD CHECK (id >= 0)");
    otherClient.assertFails("40001", "INSERT INTO loads VALUES (-1)");
  }

  @Test
  void widensSegmentsAndRecentRows() throws SQLException {
    String totals = "SELECT count(*), sum(units), sum(price), max(length(code)) FROM loads";
    client.execute(
        """
        CREATE TABLE loads (id integer PRIMARY KEY, units smallint, price numeric(5, 2), code varchar(2));
        INSERT INTO loads SELECT n, 1, 1.5, 'ab' FROM generate_series(1, 30000) n""");
    client.execute("INSERT INTO loads VALUES (0, 0, 0, '')");
    otherClient.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + totals);
    String widening =
        """
        ALTER TABLE loads ALTER id TYPE bigint, ALTER units TYPE bigint, ALTER price TYPE numeric(18, 2), ALTER code TYPE text;
        INSERT INTO loads SELECT n + 5e9, 9e18, 9e15, 'abcde' FROM generate_series(1, 30000) n""";
    client.execute("BEGIN; " + widening + "; ROLLBACK");
    client.execute(widening);
    client.assertFails("23505", "INSERT INTO loads VALUES (777)");
    assertThat(client.queryValue(totals))
        .isEqualTo("60001|270000000000000000030000|270000000000000045000.00|5");
    assertThat(otherClient.queryValue(totals + " WHERE id >= 0"))
        .isEqualTo("30001|30000|45000.00|2");
  }

  @Test
  void generatesDistinctValuesOnAllNodes() throws SQLException, IOException {
    client.execute("CREATE TABLE loads (id serial PRIMARY KEY, units integer)");
    assertThat(copyRows("loads (units)", "1\n".repeat(200_000))).isEqualTo(200_000);
    assertThat(otherClient.execute("INSERT INTO loads (units) SELECT units FROM loads ORDER BY id"))
        .isEqualTo(200_000);
    try (PreparedStatement insert =
        client.connection().prepareStatement("INSERT INTO loads (units) VALUES (?)")) {
      insert.setInt(1, 2);
      for (int index = 0; index < 20; index++) {
        insert.execute();
      }
      for (int index = 0; index < 20; index++) {
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(20);
    }
    // Both nodes have cached values.
    client.execute("SELECT setval('loads_id_seq', 9000000)");
    assertThat(otherClient.queryValue("INSERT INTO loads DEFAULT VALUES RETURNING id"))
        .isEqualTo("9000001");
    otherClient.execute("TRUNCATE loads RESTART IDENTITY");
    assertThat(client.queryValue("INSERT INTO loads DEFAULT VALUES RETURNING id")).isEqualTo("1");
  }

  @Test
  void requiresPrivilegesOnSequences() throws SQLException {
    client.execute(
        "CREATE TABLE loads (id integer GENERATED ALWAYS AS IDENTITY, ticket serial); CREATE USER clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk");
    try (SqlClient clerk = cluster.connectAs(3, "clerk")) {
      clerk.execute("INSERT INTO loads (ticket) VALUES (1)");
      clerk.assertFails("42501", "INSERT INTO loads DEFAULT VALUES");
      client.execute("GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO clerk");
      clerk.execute("INSERT INTO loads DEFAULT VALUES");
      for (String sql :
          List.of(
              "SELECT setval('loads_id_seq', 1)",
              "TABLE loads_id_seq",
              "ALTER SEQUENCE loads_id_seq RESTART",
              "TRUNCATE loads RESTART IDENTITY")) {
        clerk.assertFails("42501", sql);
      }
      client.execute("ALTER TABLE loads OWNER TO clerk");
      clerk.execute("ALTER SEQUENCE loads_id_seq RESTART");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sharded", "replicated"})
  void waitsForTheHolderOfAUniqueKey(String distribution) throws Exception {
    client.execute(
        "CREATE TABLE loads (id integer PRIMARY KEY, code text UNIQUE) WITH (distribution = '"
            + distribution
            + "')");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      client.execute("BEGIN; INSERT INTO loads VALUES (1, 'a')");
      Future<String> duplicate =
          executor.submit(
              () -> otherClient.assertFails("23505", "BEGIN; INSERT INTO loads VALUES (2, 'a')"));
      assertThatThrownBy(() -> duplicate.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      client.execute("COMMIT");
      assertThat(duplicate.get()).contains("loads_code_key");
      client.execute("BEGIN; DELETE FROM loads WHERE id = 1");
      Future<Long> insert =
          executor.submit(() -> otherClient.execute("ROLLBACK; INSERT INTO loads VALUES (3, 'a')"));
      assertThatThrownBy(() -> insert.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      client.execute("COMMIT");
      insert.get();
    }
    assertThatThrownBy(() -> copyRows("loads", "4\ta\n")).hasMessageContaining("loads_code_key");
    assertThat(client.queryRows("TABLE loads")).containsExactly("3|a");
  }

  @Test
  void keepsTheCurrentValueOfEachSession() throws SQLException {
    client.execute("CREATE SEQUENCE tickets");
    try (SqlClient neighbor = cluster.connectAs(1, "convoy")) {
      client.execute("SELECT nextval('tickets')");
      neighbor.execute("SELECT nextval('tickets')");
      for (SqlClient session : List.of(client, neighbor)) {
        session.execute("PREPARE read_ticket(integer) AS SELECT currval('tickets') + $1");
      }
      for (int index = 0; index < 10; index++) {
        assertThat(client.queryValue("EXECUTE read_ticket(0)")).isEqualTo("1");
        assertThat(neighbor.queryValue("EXECUTE read_ticket(0)")).isEqualTo("2");
      }
    }
  }

  @Test
  void restoresConstraints(@TempDir Path directory) throws SQLException {
    client.execute(DEFINITIONS);
    List<String> expected = client.queryRows(CONTENTS);
    String backup = "--directory=" + directory.resolve("backup");
    TransferCommands.runCommand(cluster, "backup", backup).getCheckedOutput();
    for (String option : List.of("--table=yard.crates", "--jobs=2")) {
      TransferCommands.clearCluster(client);
      TransferCommands.runCommand(cluster, "restore", backup, option).getCheckedOutput();
      assertCopied(expected);
    }
    assertSequencesContinue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=plain", "--inserts"})
  void importsConstraints(String dumpOption, @TempDir Path directory)
      throws SQLException, IOException {
    Path dump = directory.resolve("dump.sql");
    try (SqlClient postgres = new SqlClient(ReferenceServer.getShared().connect())) {
      postgres.execute(DEFINITIONS);
      List<String> expected = postgres.queryRows(CONTENTS);
      TransferCommands.dumpReferenceServer(dump, "--schema=yard", dumpOption);
      postgres.execute("DROP SCHEMA yard CASCADE");
      assertThat(TransferCommands.runCommand(cluster, "import", dump).getCheckedOutput())
          .containsOnlyOnce("left out");
      assertSequencesContinue();
      assertCopied(expected);
    }
  }

  private void assertCopied(List<String> expected) throws SQLException {
    assertThat(client.queryRows(CONTENTS)).isEqualTo(expected);
    client.assertFails("23514", "UPDATE yard.crates SET label = NULL");
    client.assertFails("23505", "INSERT INTO yard.crates VALUES (3, 1, 'a', 0)");
    client.assertFails("23505", "INSERT INTO yard.crates VALUES (3, 20, 'c', 0)");
    assertThat(client.queryValue("INSERT INTO yard.crates VALUES (3, 1, 'c') RETURNING seal"))
        .isEqualTo("-1");
  }

  private void assertSequencesContinue() throws SQLException {
    assertThat(client.queryValue("INSERT INTO yard.moves DEFAULT VALUES RETURNING *"))
        .isEqualTo("2|71");
    client.assertFails("428C9", "UPDATE yard.moves SET ticket = 1");
    client.execute("DROP TABLE yard.moves");
    client.assertFails("42P01", "TABLE yard.moves_id_seq");
  }
}

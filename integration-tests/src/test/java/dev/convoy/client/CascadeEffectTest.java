package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Locks and guards see all that a statement reads, drops and alters. */
@Timeout(120)
final class CascadeEffectTest {
  private static TestCluster cluster;
  private SqlClient writer;
  private SqlClient migrator;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(2, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void disconnect() throws SQLException {
    writer.close();
    migrator.close();
  }

  @BeforeEach
  void createObjects() throws SQLException {
    writer = new SqlClient(cluster.connect(1));
    migrator = new SqlClient(cluster.connect(2));

    migrator.execute(
        """
        DROP SCHEMA IF EXISTS public, shared CASCADE; CREATE SCHEMA public; CREATE SCHEMA shared;
        DROP ROLE IF EXISTS keeper; CREATE ROLE keeper;
        CREATE SEQUENCE shared.numbers; ALTER SEQUENCE shared.numbers OWNER TO keeper;
        CREATE TABLE lanes (id serial PRIMARY KEY, code integer UNIQUE); CREATE TABLE docks (id integer); CREATE VIEW open_docks AS TABLE docks;
        CREATE TABLE rates (id integer DEFAULT nextval('shared.numbers'), lane_code integer REFERENCES lanes (code) NOT ENFORCED);
        CREATE TABLE copies (id integer DEFAULT nextval('lanes_id_seq'));
        CREATE POLICY known ON rates USING (id IN (SELECT id FROM open_docks))""");
    writer.execute("SET lock_timeout = 100");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DROP SEQUENCE shared.numbers CASCADE | rates
      DROP SCHEMA shared CASCADE | rates
      DROP OWNED BY keeper CASCADE | rates
      DROP TABLE lanes CASCADE | rates
      DROP TABLE docks CASCADE | rates
      DROP VIEW open_docks CASCADE | rates
      ALTER TABLE lanes DROP code CASCADE | rates
      ALTER TABLE lanes DROP CONSTRAINT lanes_code_key CASCADE | rates
      ALTER TABLE lanes DROP id CASCADE | copies
      """)
  void locksTheTablesThatACascadeAlters(String drop, String alteredTable) throws SQLException {
    migrator.execute("BEGIN; " + drop);
    writer.assertFails("55P03", "INSERT INTO " + alteredTable + " VALUES (1)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      DROP SEQUENCE spare | ALTER TABLE docks ALTER id SET DEFAULT nextval('spare')
      DROP TABLE tickets | CREATE TABLE receipts (id integer DEFAULT nextval('tickets_id_seq'))
      DROP TABLE tickets | ALTER SEQUENCE spare OWNED BY tickets.price
      ALTER TABLE tickets DROP price | CREATE SEQUENCE prices OWNED BY tickets.price
      """)
  void attachesNothingToAnObjectThatIsBeingDropped(String drop, String attachment)
      throws SQLException {
    migrator.execute("CREATE SEQUENCE spare; CREATE TABLE tickets (id serial, price integer)");
    migrator.execute("BEGIN; " + drop);
    writer.assertFails("55P03", attachment);
  }

  @Test
  void dropsNoDefaultThatCommitsWhileDropOwnedWaits() throws Exception {
    migrator.execute("ALTER TABLE rates ALTER id DROP DEFAULT");
    migrator.execute("BEGIN; ALTER TABLE docks ALTER id SET DEFAULT nextval('shared.numbers')");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<String> drop =
          executor.submit(
              () -> writer.assertFails("2BP01", "RESET lock_timeout; DROP OWNED BY keeper"));
      while (!drop.isDone()
          && migrator.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(10);
      }
      migrator.execute("COMMIT");
      assertThat(drop.get()).contains("docks");
    }
  }

  @Test
  void keepsASourceThatHasChangedSinceARefresh() throws SQLException {
    migrator.execute("CREATE MATERIALIZED VIEW archive AS TABLE lanes");
    migrator.execute("BEGIN; REFRESH MATERIALIZED VIEW archive");
    writer.execute("INSERT INTO lanes VALUES (1, 1)");
    migrator.assertFails("40001", "TRUNCATE lanes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DROP DOMAIN weight CASCADE", "ALTER DOMAIN weight ADD CHECK (VALUE > 0)"})
  void leavesTheTemporaryTableOfAnotherSessionIntact(String change) throws SQLException {
    writer.execute("CREATE DOMAIN weight AS integer; CREATE DOMAIN net_weight AS weight");
    writer.execute(
        "CREATE TEMP TABLE parcels (id integer, weight net_weight, price integer); INSERT INTO parcels VALUES (1, -1, 700)");
    migrator.assertFails("0A000", change);
    assertThat(writer.queryRows("TABLE parcels")).containsExactly("1|-1|700");
    writer.execute("DROP TABLE parcels");
    migrator.execute(change);
  }
}

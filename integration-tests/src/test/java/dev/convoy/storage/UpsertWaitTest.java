package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An upsert waits for no row that cannot change its outcome. */
final class UpsertWaitTest {
  private static final String UPSERT =
      "INSERT INTO docks VALUES (1, %s) ON CONFLICT (id) DO UPDATE SET load = excluded.load";

  private SqlClient client;
  private SqlClient first;
  private SqlClient second;

  @BeforeEach
  void createTable() throws SQLException {
    client = TestCluster.getShared().connectAs(1, "convoy");
    first = TestCluster.getShared().connectAs(2, "convoy");
    second = TestCluster.getShared().connectAs(3, "convoy");
    client.execute(
        """
        CREATE TABLE docks (id integer PRIMARY KEY, load integer CHECK (load >= 0));
        INSERT INTO docks VALUES (1, 0), (2, 0)""");
  }

  @AfterEach
  void dropTable() throws SQLException {
    first.close();
    client.close();
    second.execute("ROLLBACK; DROP TABLE docks");
    second.close();
  }

  @Test
  void skipsRowsThatOthersLockInTurn() throws Exception {
    List<SqlClient> holders = List.of(first, second);
    String lock = "BEGIN; UPDATE docks SET load = load + 1 WHERE id = ";
    client.execute("SET lock_timeout = '10s'");
    first.execute(lock + 1);
    PendingStatement insert =
        PendingStatement.assertWaits(
            client, "INSERT INTO docks VALUES (1, 0), (2, 0) ON CONFLICT DO NOTHING", first);
    for (int index = 0; !insert.result().isDone(); index = 1 - index) {
      holders.get(1 - index).execute(lock + (2 - index));
      holders.get(index).execute("COMMIT");
      Thread.sleep(Duration.ofSeconds(1));
    }
    assertThat(insert.awaitSqlState()).isEqualTo("00000");
  }

  @Test
  void reportsAnInvalidProposedRowWithoutAWait() throws SQLException {
    first.execute("BEGIN; UPDATE docks SET load = 1 WHERE id = 1");
    client.execute("SET lock_timeout = '2s'");
    client.assertFails("23514", UPSERT.formatted("-1"));
  }

  @Test
  void reportsAnInvalidVolatileRowWithoutAWait() throws SQLException {
    first.execute("BEGIN; UPDATE docks SET load = 1 WHERE id = 1");
    client.execute("SET lock_timeout = '2s'");
    client.assertFails("23514", UPSERT.formatted("-1 - random()"));
  }

  @Test
  void waitsBeforeItReportsTheErrorOfAVolatileExpression() throws Exception {
    first.execute("BEGIN; UPDATE docks SET load = 1 WHERE id = 1");
    client.execute("SET lock_timeout = '1s'");
    String state =
        PendingStatement.start(client, UPSERT.formatted("1 / floor(random())::integer"), second)
            .awaitSqlState();
    KnownIssues.expectFailure("commit-2", () -> assertThat(state).isEqualTo("22012"));
  }

  @Test
  void takesOneSequenceValueForEachRowThatViolatesAConstraint() throws SQLException {
    String upsert =
        "INSERT INTO docks VALUES (nextval('dock_ids'), %d) ON CONFLICT (id) DO UPDATE SET load = docks.load - 1";
    client.execute("CREATE SEQUENCE dock_ids OWNED BY docks.id");
    first.execute("BEGIN; UPDATE docks SET load = 5 WHERE id = 1");
    assertThat(PendingStatement.runAfterWait(client, upsert.formatted(0), first, "ROLLBACK"))
        .isEqualTo("23514");
    client.assertFails("23514", upsert.formatted(-1));
    assertThat(client.queryRows("SELECT currval('dock_ids')")).containsExactly("2");
  }

  @Test
  void computesAVolatileActionAfterItsWait() throws SQLException {
    first.execute("BEGIN; UPDATE docks SET load = 5 WHERE id = 1");
    String upsert =
        "INSERT INTO docks VALUES (1, 1 + floor(random())) ON CONFLICT (id) DO UPDATE SET load = docks.load - excluded.load";
    assertThat(PendingStatement.runAfterWait(client, upsert, first, "COMMIT")).isEqualTo("00000");
    assertThat(client.queryRows("SELECT load FROM docks WHERE id = 1")).containsExactly("4");
  }

  @Test
  void waitsForAnOpenDeleteWhileOtherRowsKeepChanging() throws Exception {
    List<SqlClient> holders = List.of(first, second);
    String lock = "BEGIN; UPDATE docks SET load = load + 1 WHERE id = ";
    client.execute("INSERT INTO docks SELECT id, 0 FROM generate_series(3, 5000) id");
    try (SqlClient deleter = TestCluster.getShared().connectAs(2, "convoy")) {
      deleter.execute("BEGIN; DELETE FROM docks WHERE id = 4999");
      first.execute(lock + 1);
      PendingStatement insert =
          PendingStatement.assertWaits(
              client,
              "INSERT INTO docks SELECT id, 7 FROM generate_series(1, 5000) id ON CONFLICT DO NOTHING",
              first);
      int holderIndex = 0;
      for (int round = 0; round < 60; round++, holderIndex = 1 - holderIndex) {
        holders.get(1 - holderIndex).execute(lock + (2 - holderIndex));
        holders.get(holderIndex).execute("COMMIT");
        Thread.sleep(Duration.ofMillis(50));
      }
      holders.get(holderIndex).execute("COMMIT");
      deleter.execute("COMMIT");
      insert.awaitSuccess();
    }
    assertThat(client.queryRows("SELECT id FROM docks WHERE load = 7")).containsExactly("4999");
  }

  @Test
  void waitsForTheKeyOfAUniqueIndexBeforeItReportsADuplicate() throws SQLException {
    client.execute("UPDATE docks SET load = id; ALTER TABLE docks ADD UNIQUE (load)");
    String upsert =
        "INSERT INTO docks VALUES (9, 2), (1, 5) ON CONFLICT (load) DO UPDATE SET load = excluded.load";
    first.execute("BEGIN; INSERT INTO docks VALUES (3, 5)");
    assertThat(PendingStatement.runAfterWait(client, upsert, first, "ROLLBACK")).isEqualTo("23505");
    first.execute("BEGIN; INSERT INTO docks VALUES (3, 5)");
    assertThat(PendingStatement.runAfterWait(client, upsert, first, "COMMIT")).isEqualTo("00000");
    assertThat(client.queryRows("SELECT id || '-' || load FROM docks"))
        .containsExactlyInAnyOrder("1-1", "2-2", "3-5");
  }

  @Test
  void failsNoMigrationIfItSkipsAllRows() throws SQLException {
    client.execute("BEGIN; TABLE docks");
    first.execute("INSERT INTO docks VALUES (1, 1) ON CONFLICT DO NOTHING");
    client.execute("TRUNCATE docks; COMMIT");
    assertThat(first.queryRows("TABLE docks")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"load = 2", "id = id + 10"})
  void reportsAConflictForTheUpdateOfAKeyThatItSeesTwice(String assignment) throws SQLException {
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE docks");
    first.execute("DELETE FROM docks WHERE id = 1");
    client.execute("INSERT INTO docks VALUES (1, 1), (3, 3)");
    assertThat(client.execute("UPDATE docks SET load = load + 1 WHERE id > 1")).isEqualTo(2);
    client.assertFails("40001", "UPDATE docks SET " + assignment);
  }

  @ParameterizedTest
  @CsvSource({
    "'CREATE INDEX docks_new ON docks (load)', 'docks_new docks_old'",
    "DROP INDEX docks_old, ''"
  })
  void truncatesWithTheIndexesOfTheLatestCatalog(String indexChange, String expectedNames)
      throws SQLException {
    client.execute("CREATE INDEX docks_old ON docks (load)");
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class");
    first.execute(indexChange);
    client.execute("TRUNCATE docks; INSERT INTO docks VALUES (5, 6); COMMIT");
    assertThat(
            String.join(
                " ",
                first.queryRows(
                    "SELECT indexname FROM pg_indexes WHERE tablename = 'docks' AND indexname <> 'docks_pkey' ORDER BY 1")))
        .isEqualTo(expectedNames);
    assertThat(first.queryRows("SELECT id FROM docks WHERE load IN (0, 6)")).containsExactly("5");
  }

  @Test
  void conflictsOnItsOwnRowIfItSeesTheKeyTwice() throws Exception {
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE docks");
    first.execute("DELETE FROM docks");
    client.execute("INSERT INTO docks VALUES (1, 1)");
    String state = PendingStatement.start(client, UPSERT.formatted("2"), second).awaitSqlState();
    KnownIssues.expectFailure("commit-3", () -> assertThat(state).isEqualTo("00000"));
  }
}

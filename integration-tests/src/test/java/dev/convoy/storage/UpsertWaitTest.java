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
  void waitsBeforeItReportsAnInvalidVolatileRow() throws Exception {
    first.execute("BEGIN; UPDATE docks SET load = 1 WHERE id = 1");
    client.execute("SET lock_timeout = '1s'");
    String state =
        PendingStatement.start(client, UPSERT.formatted("-1 - random()"), second).awaitSqlState();
    KnownIssues.expectFailure("commit-2", () -> assertThat(state).isEqualTo("23514"));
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

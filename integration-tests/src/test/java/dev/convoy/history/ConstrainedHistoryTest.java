package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Unique keys and sequences under faults. */
class ConstrainedHistoryTest {
  @Test
  void repeatsNoKeyAndNoSequenceValue(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    History history =
        ExtendedHistoryTest.checkHistory(
            directory,
            Suite.CONSTRAINED,
            List.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATE, FaultKind.RESTART_CLUSTER));
    assertThat(history.writes)
        .filteredOn(write -> write.outcome() == History.Outcome.COMMITTED)
        .map(write -> WriteKind.fromWriteId(write.writeId()))
        .contains(WriteKind.UNIQUE_UPSERT, WriteKind.UNIQUE_CLAIM);
    assertThat(history.failures).noneMatch(failure -> failure.sqlState().startsWith("23"));
  }

  @Test
  void keepsKeysAndSequencesAfterAnAcceptedLoss(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (Scenario scenario = new Scenario(directory, "all all all", 2)) {
      List<String> tables = List.of("sharded", "replicated");
      for (String table : tables) {
        scenario.execute(
            1,
            "CREATE TABLE %1$s (id bigserial PRIMARY KEY, code integer UNIQUE) WITH (distribution = '%1$s'); INSERT INTO %1$s (code) SELECT generate_series(1, 50)"
                .formatted(table));
      }
      scenario.execute(1, "CREATE SEQUENCE tickets AS integer");
      scenario.assertServes(1, 2, 3);
      // Without node 2, a commit proves that node 3 has all earlier entries.
      scenario.killNodes(2);
      scenario.insertRows(1);
      scenario.startNodes(2);
      scenario.assertServes(1, 2, 3);
      scenario.killNodes(3);
      scenario.insertRows(1);
      long lostValue =
          scenario.queryLong(
              1, "SELECT max(nextval('sharded_id_seq')) FROM generate_series(1, 100000)");
      scenario.eraseNodes(1, 2);
      scenario.startNodes(1, 2, 3);
      scenario.assertRefuses(3, "XX001", "accept-data-loss");
      scenario.getCluster().runAdminCommand(3, "accept-data-loss").getCheckedOutput();
      scenario.waitUntilUp(1, 2, 3);
      Scenario.waitUntil(
          "the indexes are rebuilt",
          () -> scenario.queryLong(1, "SELECT count(*) FROM pg_index WHERE NOT indisvalid") == 0);
      assertThat(scenario.queryLong(2, "SELECT nextval('sharded_id_seq')"))
          .isGreaterThan(lostValue);
      assertThatThrownBy(() -> scenario.execute(2, "SELECT nextval('tickets')"))
          .hasMessageContaining("call setval");
      for (String table : tables) {
        scenario.execute(2, "INSERT INTO " + table + " (code) VALUES (51)");
        assertThatThrownBy(
                () -> scenario.execute(2, "INSERT INTO " + table + " (code) VALUES (50)"))
            .hasMessageContaining(table + "_code_key");
      }
    }
  }
}

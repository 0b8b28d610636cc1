package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AddedColumnTest {
  private static final TableDescriptor ORIGINAL =
      TestShard.createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.TEXT);

  /** The text column is dropped, and an integer column with the initial value 7 is added. */
  private static final TableDescriptor ALTERED =
      new TableDescriptor(
          ORIGINAL.tableId(),
          "public",
          "t",
          List.of(
              ORIGINAL.columns().getFirst(),
              new ColumnDescriptor("added", SqlType.INTEGER, true, null)),
          TableDistribution.SHARDED,
          0,
          List.of(0),
          List.of(),
          ORIGINAL.getHistory().dropColumn(1).addColumn(SqlType.INTEGER, 7L));

  @Test
  void compactsRowsOfBothDefinitionsAlikeOnAllReplicas(@TempDir Path directory) throws IOException {
    try (TestShard leader = new TestShard(directory.resolve("leader"));
        TestShard follower = new TestShard(directory.resolve("follower"))) {
      List<List<Object>> expected = new ArrayList<>();
      for (int step = 0; step < 40; step++) {
        boolean isAltered = step >= 15 && step % 3 != 1;
        int start = expected.size();
        int end = start + (step % 4 == 0 ? 900 : 400);
        expected.addAll(
            createRows(start, end, id -> createRow((long) id, isAltered ? (long) id : 7L)));
        TransactionId transaction = leader.begin();
        assertThat(
                leader.prepare(
                    transaction,
                    isAltered ? ALTERED : ORIGINAL,
                    isAltered
                        ? expected.subList(start, end)
                        : createRows(start, end, id -> createRow((long) id, "old"))))
            .isEqualTo(CommandResult.ACCEPTED);
        leader.writeCheckpoint(directory.resolve("checkpoint" + step));
        leader.store.restoreCheckpoint(directory.resolve("checkpoint" + step));
        leader.commit(transaction);
        leader.compactFully();
        assertSameRows(leader.scan(requestAll(ALTERED)), expected);
      }
      // The follower runs every job after the column has been added.
      leader.log.forEach(follower::apply);
      follower.runBackgroundTasks();
      assertThat(follower.writeCheckpoint(directory.resolve("followerFiles")))
          .hasSizeLessThan(10)
          .isEqualTo(leader.writeCheckpoint(directory.resolve("leaderFiles")));
    }
  }
}

package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A prepare that arrives again after its commit stores a second copy of its rows. */
final class LateCommandTest {
  private static final TableDescriptor TABLE = createTable(List.of(), List.of(), SqlType.BIGINT);

  private TestShard leader;
  // Runs no compaction.
  private TestShard follower;

  @BeforeEach
  void createShards(@TempDir Path directory) {
    leader = new TestShard(directory.resolve("leader"));
    follower = new TestShard(directory.resolve("follower"));
  }

  @AfterEach
  void closeShards() {
    leader.close();
    follower.close();
  }

  private static List<List<Object>> createIds(int start, int end) {
    return createRows(start, end, id -> createRow((long) id));
  }

  private CommandResult applyOnBoth(ShardCommand command) {
    leader.log.subList(follower.log.size(), leader.log.size()).forEach(follower::apply);
    CommandResult result = leader.apply(command);
    assertThat(follower.apply(command)).isEqualTo(result);
    return result;
  }

  /** Returns the transaction of the duplicate. */
  private TransactionId repeatFirstInsert(int batchSize) {
    for (int batch = 0; batch < 6; batch++) {
      leader.write(TABLE, createIds(batch * batchSize, (batch + 1) * batchSize));
    }
    ShardCommand.Prepare duplicate = (ShardCommand.Prepare) leader.log.getFirst();
    leader.apply(duplicate);
    leader.compactFully();
    return duplicate.transaction();
  }

  /** Released builds gave this result on every replica, so a replay must give it too. */
  @Test
  void blocksDeleteBesidePendingRecentCopy() {
    TransactionId holder = repeatFirstInsert(400);
    long rowId = leader.readRowIds(TABLE).get(0L);
    assertThat(applyOnBoth(leader.createPrepare(leader.begin(), 0, TABLE, List.of(), rowId)))
        .hasFieldOrPropertyWithValue("holder", holder);
  }

  @Test
  void deletesCommittedRowBesidePendingSegmentCopy() {
    var _ = repeatFirstInsert(600);
    TransactionId delete = leader.begin();
    long rowId = leader.readRowIds(TABLE).get(0L);
    assertThat(applyOnBoth(leader.createPrepare(delete, 0, TABLE, List.of(), rowId)))
        .isEqualTo(CommandResult.ACCEPTED);
    leader.commit(delete);
    applyOnBoth(leader.log.getLast());
    follower.version = leader.version;
    assertSameRows(follower.scan(requestAll(TABLE)), createIds(1, 3600));
  }

  @Test
  void appliesLateDeleteToTheCopyOfItsOwnTransaction() {
    TransactionId transaction = leader.begin();
    ShardCommand insert = leader.createPrepare(transaction, 0, TABLE, createIds(0, 600));
    ShardCommand delete = leader.createPrepare(transaction, 1, TABLE, List.of(), 1);
    leader.apply(insert);
    leader.apply(delete);
    leader.commit(transaction);
    for (int batch = 1; batch < 4; batch++) {
      leader.write(TABLE, createIds(batch * 600, (batch + 1) * 600));
    }
    leader.apply(insert);
    leader.compactFully();
    assertThat(applyOnBoth(delete)).isEqualTo(CommandResult.ACCEPTED);
  }
}

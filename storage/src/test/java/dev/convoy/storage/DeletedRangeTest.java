package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DeletedRangeTest {
  private static final TableDescriptor TABLE =
      createTable(List.of(0), List.of(1), SqlType.BIGINT, SqlType.DATE);

  /**
   * The follower runs no compaction. Each range is read at a recent snapshot, which later commits
   * may have outdated.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deletesTheRowsOfItsSnapshotOrConflicts(long seed, @TempDir Path directory)
      throws IOException {
    Random random = new Random(seed);
    List<Set<List<Object>>> rowsByVersion = new ArrayList<>(List.of(Set.of()));
    Set<CommandResult> results = new HashSet<>();
    try (TestShard leader = new TestShard(directory.resolve("leader"));
        TestShard follower = new TestShard(directory.resolve("follower"))) {
      leader.store.raiseClusterVersion(ClusterVersion.LATEST);
      for (int step = 0; step < 150; step++) {
        Set<List<Object>> rows = new HashSet<>(rowsByVersion.getLast());
        long firstDay = random.nextInt(30);
        if (random.nextInt(3) > 0) {
          int dayCount = 1 << random.nextInt(4);
          List<List<Object>> added =
              createRows(
                  1000 * step,
                  1000 * step + random.nextInt(300, 700),
                  key ->
                      createRow(
                          (long) key,
                          dayCount > 1 && key % 50 == 0 ? null : firstDay + key % dayCount));
          leader.write(TABLE, added);
          rows.addAll(added);
        } else {
          int version = (int) Math.max(0, leader.version - random.nextInt(12));
          DeletedRange range = new DeletedRange(1, firstDay, firstDay + 3, version);
          List<List<Object>> deleted =
              rowsByVersion.get(version).stream()
                  .filter(
                      row ->
                          row.get(1) instanceof Long day
                              && day >= range.minimum()
                              && day <= range.maximum())
                  .toList();
          boolean isAccepted = version >= leader.store.getHorizon() && rows.containsAll(deleted);
          ShardCommand.Prepare prepare = createPrepare(leader, range);
          leader.log.subList(follower.log.size(), leader.log.size()).forEach(follower::apply);
          CommandResult result = leader.apply(prepare);
          assertThat(result)
              .isEqualTo(follower.apply(prepare))
              .isEqualTo(isAccepted ? CommandResult.ACCEPTED : new CommandResult.Conflict());
          results.add(result);
          if (!isAccepted) {
            continue;
          }
          if (!deleted.isEmpty()) {
            assertThat(leader.apply(createPrepare(leader, range)))
                .hasFieldOrPropertyWithValue("holder", prepare.transaction());
          }
          leader.writeCheckpoint(directory.resolve("checkpoint" + step));
          leader.store.restoreCheckpoint(directory.resolve("checkpoint" + step));
          if (random.nextInt(5) == 0) {
            leader.abort(prepare.transaction());
            continue;
          }
          leader.commit(prepare.transaction());
          deleted.forEach(rows::remove);
          assertSameRows(leader.scan(TestShard.requestAll(TABLE)), rows);
        }
        rowsByVersion.add(rows);
        leader.setHorizon(leader.version - 10);
        leader.compactFully();
      }
    }
    assertThat(results).hasSize(2);
  }

  private static ShardCommand.Prepare createPrepare(TestShard shard, DeletedRange range) {
    return new ShardCommand.Prepare(
        shard.begin(), 0, 0, TABLE, new long[0], 0, new byte[0], new long[0], false, range);
  }
}

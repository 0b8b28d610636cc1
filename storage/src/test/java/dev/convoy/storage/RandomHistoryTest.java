package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.checkpoint.ManifestFiles;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks every readable version of a random history against a model, and a second replica against
 * the first.
 */
class RandomHistoryTest {
  private static final TableDescriptor TABLE =
      createTable(
          List.of(0), List.of(1), SqlType.BIGINT, SqlType.DATE, SqlType.INTEGER, SqlType.TEXT);
  @TempDir Path directory;

  private record PendingWrite(
      TransactionId transaction, List<Long> keys, List<List<Object>> insertedRows) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesTheModel(long seed) throws IOException {
    Random random = new Random(seed);
    List<Map<Object, List<Object>>> versions = new ArrayList<>(List.of(Map.of()));
    List<PendingWrite> pending = new ArrayList<>();
    try (TestShard shard = new TestShard(directory.resolve("leader"))) {
      for (int step = 0; step < 600; step++) {
        switch (random.nextInt(12)) {
          case 0, 1, 2 -> prepareWrite(shard, random, pending);
          case 3, 4, 5 -> finishWrite(shard, random, pending, versions);
          case 6 -> shard.setHorizon(shard.version - random.nextInt(6));
          case 7, 8 -> shard.logCompaction();
          case 9 -> shard.runBackgroundTasks();
          case 10 -> {
            shard.writeCheckpoint(directory.resolve("checkpoint" + step));
            shard.store.restoreCheckpoint(directory.resolve("checkpoint" + step));
          }
          default -> {
            int version = random.nextInt((int) shard.store.getHorizon(), versions.size());
            assertSameRows(
                readRows(shard.startScan(requestAll(TABLE), version)),
                versions.get(version).values());
          }
        }
      }
      shard.runBackgroundTasks();
      assertThat(shard.log)
          .filteredOn(ShardCommand.Compact.class::isInstance)
          .hasSizeGreaterThan(5);
      assertSameRows(shard.scan(requestAll(TABLE)), versions.getLast().values());
      assertReplayYieldsSameSegments(shard);
    }
  }

  private static void prepareWrite(TestShard shard, Random random, List<PendingWrite> pending) {
    int start = random.nextInt(20_000);
    List<Long> keys =
        LongStream.range(start, start + List.of(1, 20, 500, 500, 2500).get(random.nextInt(5)))
            .boxed()
            .toList();
    List<List<Object>> rows =
        random.nextInt(5) == 0
            ? List.of()
            : keys.stream()
                .map(
                    key ->
                        createRow(
                            key,
                            key / 5000,
                            (long) random.nextInt(50),
                            "value " + random.nextInt(9)))
                .toList();
    Map<Object, Long> rowIds = shard.readRowIds(TABLE);
    TransactionId transaction = shard.begin();
    CommandResult result =
        shard.prepare(
            transaction,
            TABLE,
            rows,
            keys.stream().filter(rowIds::containsKey).mapToLong(rowIds::get).toArray());
    List<Long> lockedKeys =
        keys.stream().filter(key -> !rows.isEmpty() || rowIds.containsKey(key)).toList();
    Set<Long> lockedKeySet = Set.copyOf(lockedKeys);
    boolean isBlocked =
        pending.stream().flatMap(write -> write.keys().stream()).anyMatch(lockedKeySet::contains);
    assertThat(result)
        .isInstanceOf(isBlocked ? CommandResult.Blocked.class : CommandResult.Accepted.class);
    if (!isBlocked) {
      pending.add(new PendingWrite(transaction, lockedKeys, rows));
    }
  }

  private static void finishWrite(
      TestShard shard,
      Random random,
      List<PendingWrite> pending,
      List<Map<Object, List<Object>>> versions) {
    if (pending.isEmpty()) {
      return;
    }
    PendingWrite write = pending.remove(random.nextInt(pending.size()));
    if (random.nextInt(5) == 0) {
      shard.abort(write.transaction());
      return;
    }
    shard.commit(write.transaction());
    Map<Object, List<Object>> rows = new HashMap<>(versions.getLast());
    write.keys().forEach(rows::remove);
    write.insertedRows().forEach(row -> rows.put(row.getFirst(), row));
    versions.add(rows);
  }

  /**
   * The follower runs all compactions after the whole log, the other extreme of the leader's
   * timing.
   */
  private void assertReplayYieldsSameSegments(TestShard leader) throws IOException {
    try (TestShard follower = new TestShard(directory.resolve("follower"))) {
      leader.log.forEach(follower::apply);
      follower.runBackgroundTasks();
      Predicate<Checkpoint.File> isSegment =
          file -> !file.name().startsWith(ManifestFiles.FIRST_PART_NAME);
      assertThat(
              follower.writeCheckpoint(directory.resolve("followerFiles")).stream()
                  .filter(isSegment))
          .containsExactlyInAnyOrderElementsOf(
              leader.writeCheckpoint(directory.resolve("leaderFiles")).stream()
                  .filter(isSegment)
                  .toList());
      follower.version = leader.version;
      assertSameRows(follower.scan(requestAll(TABLE)), leader.scan(requestAll(TABLE)));
    }
  }
}

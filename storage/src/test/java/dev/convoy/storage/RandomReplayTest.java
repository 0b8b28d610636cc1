package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A leader of an earlier release blocks random deletes, and is upgraded halfway. A replay of its
 * log, with random checkpoints, must commit the same rows.
 */
final class RandomReplayTest {
  private static final TableDescriptor TABLE = createTable(List.of(0), List.of(), SqlType.BIGINT);
  private static final ScanRequest KEYS_AND_IDS =
      ScanRequest.createUnfiltered(TABLE, List.of(0, TableDescriptor.ROW_ID_ORDINAL));
  private static final int STEP_COUNT = 600;
  private static final int KEY_COUNT = 12;

  @TempDir Path directory;
  private Random random;
  private TestShard leader;

  static IntStream streamSeeds() {
    return IntStream.range(0, Integer.getInteger("random.replayCount", 50));
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void commitsTheRowsOfTheLeader(int seed) throws IOException {
    random = new Random(seed);
    try (TestShard original = new TestShard(directory.resolve("leader"));
        TestShard replica = new TestShard(directory.resolve("replica"))) {
      leader = original;
      leader.isEarlierRelease = true;
      List<Writer> writers = createWriters();
      List<Writer> orphans = new ArrayList<>();
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step == STEP_COUNT / 2) {
          leader.isEarlierRelease = false;
          orphans.addAll(writers);
          writers = createWriters();
        }
        if (!orphans.isEmpty() && random.nextInt(30) == 0) {
          leader.abort(orphans.removeLast().transaction);
        }
        writers.get(random.nextInt(writers.size())).runStep();

        leader.log.forEach(replica::apply);
        leader.log.clear();
        replica.version = leader.version;
        if (random.nextInt(100) == 0) {
          Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
          replica.writeCheckpoint(checkpoint);
          replica.store.restoreCheckpoint(checkpoint);
        }
        assertThat(replica.readRowIds(TABLE)).isEqualTo(leader.readRowIds(TABLE));
      }
    }
  }

  private List<Writer> createWriters() {
    return IntStream.range(0, 6).mapToObj(_ -> new Writer()).toList();
  }

  /** Runs one transaction after another, with one write in each statement. */
  private final class Writer {
    private TransactionId transaction = leader.begin();
    private int statementNumber;
    private long fingerprint;
    private ShardCommand.Prepare blockedPrepare;

    void runStep() {
      int choice = random.nextInt(20);
      if (choice == 0) {
        leader.abort(transaction);
        beginTransaction();
      } else if (blockedPrepare != null && choice < 4) {
        rollBackStatement();
      } else if (blockedPrepare == null && fingerprint != 0 && choice < 9) {
        leader.commit(transaction);
        beginTransaction();
      } else {
        sendPrepare(blockedPrepare == null ? startWrite() : blockedPrepare);
      }
    }

    private void beginTransaction() {
      transaction = leader.begin();
      fingerprint = 0;
      blockedPrepare = null;
    }

    private void rollBackStatement() {
      leader.apply(new ShardCommand.Rollback(transaction, statementNumber, statementNumber));
      blockedPrepare = null;
    }

    /** Sends the payload as a chunk, and returns the prepare. */
    private ShardCommand.Prepare startWrite() {
      statementNumber++;
      ReadSnapshot snapshot =
          new ReadSnapshot(
              leader.version,
              List.of(),
              fingerprint == 0 ? null : transaction,
              statementNumber,
              fingerprint,
              null);
      long[] rowIds =
          readRows(leader.store.createReader(snapshot).scan(KEYS_AND_IDS)).stream()
              .filter(_ -> random.nextInt(5) == 0)
              .mapToLong(row -> (Long) row.get(1))
              .toArray();
      List<List<Object>> rows =
          random
              .longs(random.nextInt(3), 0, KEY_COUNT)
              .distinct()
              .mapToObj(key -> createRow(key))
              .toList();
      leader.apply(
          new ShardCommand.PayloadChunk(
              transaction, statementNumber, 0, leader.encode(TABLE, rows), statementNumber));
      return new ShardCommand.Prepare(
          transaction, statementNumber, statementNumber, TABLE, rowIds, 1, new byte[0]);
    }

    private void sendPrepare(ShardCommand.Prepare prepare) {
      blockedPrepare = prepare;
      if (leader.isEarlierRelease && prepare.deletedRowIds().length > 0 && random.nextInt(3) == 0) {
        leader.log.add(prepare);
        return;
      }
      CommandResult result = leader.apply(prepare);
      if (result instanceof CommandResult.Accepted) {
        fingerprint += ReadSnapshot.hashWriteNumber(prepare.writeNumber());
        blockedPrepare = null;
      } else if (!(result instanceof CommandResult.Blocked)) {
        rollBackStatement();
      }
    }
  }
}

package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The README's known issue of a follower that has replayed and accepted an update which a released
 * leader blocked. The last assertion is expected to fail.
 */
final class KnownReplayIssueTest {
  private static final TableDescriptor TABLE = createTable(List.of(), List.of(), SqlType.BIGINT);
  private static final List<List<Object>> ROWS =
      createRows(0, 600, value -> createRow((long) value));
  private static final String PASS_MESSAGE = "it passes: remove its known issue from README.md";

  @TempDir Path directory;
  private TestShard leader;
  private TestShard follower;
  private TransactionId blocked;

  @BeforeEach
  void replayBlockedUpdate() {
    leader = new TestShard(directory.resolve("leader"));
    follower = new TestShard(directory.resolve("follower"));
    leader.isEarlierRelease = true;
    leader.write(TABLE, ROWS);
    blocked = leader.begin();
    leader.log.add(leader.createPrepare(blocked, 0, TABLE, ROWS, 1));
    leader.isEarlierRelease = false;
  }

  @AfterEach
  void closeShards() {
    leader.close();
    follower.close();
  }

  @Test
  void mergesOtherSegmentsThanTheLeader() throws IOException {
    leader.abort(blocked);
    for (int index = 0; index < 4; index++) {
      leader.write(TABLE, ROWS);
    }
    leader.compactFully();
    leader.log.forEach(follower::apply);
    follower.runBackgroundTasks();
    follower.version = leader.version;
    TestShard.assertSameRows(follower.scan(requestAll(TABLE)), leader.scan(requestAll(TABLE)));

    List<String> expected = listSegmentChecksums(leader);
    List<String> actual = listSegmentChecksums(follower);
    assertThatThrownBy(() -> assertThat(actual).isEqualTo(expected), PASS_MESSAGE)
        .isInstanceOf(AssertionError.class);
  }

  private List<String> listSegmentChecksums(TestShard shard) throws IOException {
    return shard.writeCheckpoint(Files.createTempDirectory(directory, "checkpoint")).stream()
        .filter(file -> file.name().endsWith(".segment"))
        .map(Checkpoint.File::checksum)
        .toList();
  }
}

package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issue recovery-9 of the README. The restore is expected to fail. */
final class KnownCorruptionIssueTest {
  @Test
  void startsNoTableIfHeaderOfOneSegmentIsCorrupt(@TempDir Path directory) throws IOException {
    try (TestShard shard = new TestShard(directory.resolve("work"))) {
      shard.hasPeers = false;
      shard.write(
          TestShard.createTable(List.of(), List.of(), SqlType.BIGINT),
          createRows(0, 600, id -> createRow((long) id)));
      Path checkpoint = directory.resolve("checkpoint");
      shard.writeCheckpoint(checkpoint);
      Path segment = checkpoint.resolve("0.segment");
      byte[] bytes = Files.readAllBytes(segment);
      // The header ends 16 bytes before the end of the file.
      bytes[bytes.length - 20] ^= 1;
      Files.write(segment, bytes);
      assertThatThrownBy(
              () -> shard.store.restoreCheckpoint(checkpoint),
              "it passes: remove its known issue from README.md")
          .hasMessageContaining("its header has a wrong checksum");
    }
  }
}

package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replays a random log that build 8e48acdc has applied: schema changes of every kind, conflicts and
 * accepted losses. Each line has an entry's term and command, and that build's reply, commit
 * version and horizon. Do not replace the fixture.
 */
final class LegacyReplayTest {
  private static final int SNAPSHOT_INTERVAL = 211;

  @Test
  void reproducesEveryResultAndThenConvertsTheCatalog(@TempDir Path directory) throws IOException {
    try (InputStream input = LegacyReplayTest.class.getResourceAsStream("format-3-log.txt.gz")) {
      replayLog(input, directory);
    }
  }

  static void replayLog(InputStream input, Path directory) throws IOException {
    MetadataState state = new MetadataState();
    LogPosition position = LogPosition.START;
    for (String line :
        new String(new GZIPInputStream(input).readAllBytes(), StandardCharsets.US_ASCII)
            .lines()
            .toList()) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      position = new LogPosition(Long.parseLong(fields.get(0)), position.index() + 1);
      MetadataReply reply = state.apply(Base64.getDecoder().decode(fields.get(1)), position);
      assertThat(List.of(reply, state.getVersion(), state.getHorizon()))
          .as("entry %d", position.index())
          .isEqualTo(
              List.of(
                  RecordCodec.decode(
                      Base64.getDecoder().decode(fields.get(2)), MetadataReply.class),
                  Long.valueOf(fields.get(3)),
                  Long.valueOf(fields.get(4))));
      if (position.index() % SNAPSHOT_INTERVAL == 0) {
        state = copyState(state, directory);
      }
    }

    MetadataState restored = copyState(state, directory);
    for (MetadataState replica : List.of(state, restored)) {
      var _ =
          replica.apply(
              new MetadataCommand.BeginTerm(7, 99, 0, 0L, ClusterVersion.V4, null),
              new LogPosition(position.term() + 1, position.index() + 1));
    }
    assertThat(encodeCatalog(copyState(restored, directory)))
        .isNotEmpty()
        .isEqualTo(encodeCatalog(state));
  }

  private static MetadataState copyState(MetadataState state, Path directory) throws IOException {
    var _ = state.capture().writeTo(directory);
    MetadataState copy = new MetadataState();
    copy.restore(directory);
    return copy;
  }

  private static List<ByteBuffer> encodeCatalog(MetadataState state) {
    return state.createUpdate(new MetadataUpdate.Request(0, 0, 0)).catalog().entries().stream()
        .map(RecordCodec::encode)
        .map(ByteBuffer::wrap)
        .toList();
  }
}

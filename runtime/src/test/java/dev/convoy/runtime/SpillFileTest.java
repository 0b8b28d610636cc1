package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Random;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpillFileTest {
  private static final int ROW_COUNT = 8;

  @Test
  void reportsEveryFlippedBit(@TempDir Path directory) throws IOException {
    FlatVector values = FlatVector.create(SqlType.BIGINT);
    new Random(1).longs(ROW_COUNT).forEach(values::appendValue);
    Batch batch = new Batch(ROW_COUNT, values);
    try (QueryResources query =
        new NodeResources(1, 1 << 20, directory, 1 << 20).openQuery(1 << 20)) {
      SpillFile file = query.createSpillFile(batch.getTypes());
      file.writeBatch(batch);
      long byteCount = file.markPosition();
      // The file has no directory entry.
      FileChannel channel = (FileChannel) Extractors.byName("channel").apply(file);
      for (int bit = 0; bit < Byte.SIZE * byteCount; bit++) {
        flipBit(channel, bit);
        assertThatThrownBy(() -> file.openReader().readBatch())
            .isInstanceOfSatisfying(
                SqlException.class,
                failure -> assertThat(failure.getState()).isEqualTo(SqlState.DATA_CORRUPTED));
        flipBit(channel, bit);
      }
      assertThat(file.openReader().readBatch().getRow(0)).isEqualTo(batch.getRow(0));
    }
  }

  private static void flipBit(FileChannel channel, int bit) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(1);
    channel.read(content, bit / Byte.SIZE);
    content.put(0, (byte) (content.get(0) ^ (1 << (bit % Byte.SIZE))));
    channel.write(content.rewind(), bit / Byte.SIZE);
  }
}

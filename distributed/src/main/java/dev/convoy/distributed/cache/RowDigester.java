package dev.convoy.distributed.cache;

import dev.convoy.types.io.BoxedValueCodec;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;

/**
 * Computes the digests of bags of rows. Values that compare equal but print differently, such as
 * 1.0 and 1.00, differ.
 */
final class RowDigester {
  private final Digest seed;
  private final ByteWriter encoded = new ByteWriter();
  private long[] highs = new long[0];
  private long[] lows = new long[0];

  /** {@code seed} is random and hidden from users, who therefore cannot construct a collision. */
  RowDigester(Digest seed) {
    this.seed = seed;
  }

  /** Reads and closes {@code source}. */
  Digest digestRows(BatchSource source) {
    Digest sum = Digest.EMPTY;
    try (source) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        sum = sum.add(digestBatch(batch));
      }
    }
    return sum;
  }

  private Digest digestBatch(Batch batch) {
    int rowCount = batch.getRowCount();
    if (highs.length < rowCount) {
      highs = new long[rowCount];
      lows = new long[rowCount];
    }
    Arrays.fill(highs, 0, rowCount, seed.high());
    Arrays.fill(lows, 0, rowCount, seed.low());
    for (int column = 0; column < batch.getColumnCount(); column++) {
      appendColumn(batch.getVector(column).flatten(), rowCount);
    }
    long high = 0;
    long low = 0;
    for (int row = 0; row < rowCount; row++) {
      high += highs[row];
      low += lows[row];
    }
    return new Digest(high, low);
  }

  private void appendColumn(FlatVector vector, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (vector.isNull(row)) {
        // No single value changes both halves in this way, unless the seed's halves are related.
        highs[row] = Digest.mixHigh(highs[row], seed.low());
        lows[row] = Digest.mixLow(lows[row], seed.high());
      } else if (vector instanceof LongVector longs) {
        appendLong(row, longs.getValues()[row]);
      } else if (vector instanceof BytesVector text) {
        appendBytes(row, text.getBytes(), text.getOffsets()[row], text.getOffsets()[row + 1]);
      } else {
        encoded.clear();
        BoxedValueCodec.write(vector.getValue(row), encoded);
        appendBytes(row, encoded.getBuffer(), 0, encoded.getSize());
      }
    }
  }

  private void appendBytes(int row, byte[] bytes, int start, int end) {
    appendLong(row, end - start);
    for (int offset = start; offset < end; ) {
      long word = 0;
      for (int wordEnd = Math.min(end, offset + Long.BYTES); offset < wordEnd; offset++) {
        word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[offset]);
      }
      appendLong(row, word);
    }
  }

  private void appendLong(int row, long value) {
    highs[row] = Digest.mixHigh(highs[row], value);
    lows[row] = Digest.mixLow(lows[row], value);
  }
}

package dev.convoy.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LongBlockCodecTest {
  private final LongBlockCodec codec = new LongBlockCodec();

  @Test
  void restoresAscendingRunsOfAnyLengthStepAndRange() {
    Random random = new Random(1);
    for (int trial = 0; trial < 5000; trial++) {
      long[] codes = new long[1 + random.nextInt(Batch.MAX_ROW_COUNT)];
      long step = List.of(1L, 1000L, 3L << 40).get(random.nextInt(3));
      int meanRunLength = 1 << random.nextInt(13);
      int startShift = random.nextInt(Long.SIZE);
      int deltaLimit = 1 << random.nextInt(20);
      for (int i = 0; i < codes.length; i++) {
        codes[i] =
            i == 0 || random.nextInt(meanRunLength) == 0
                ? step * (random.nextLong() >> startShift)
                : codes[i - 1] + step * random.nextInt(deltaLimit);
      }
      encodeAndCheck(codes);
    }
  }

  @Test
  void storesFewJumpsApartFromSmallDifferences() {
    long[] codes =
        LongStream.range(0, Batch.MAX_ROW_COUNT)
            .map(i -> 1000 * (i / 200 * 7_777_777 % 30_000_000 + i % 200 * 9 + i % 5))
            .toArray();
    assertThat(encodeAndCheck(codes) * Byte.SIZE).isLessThan(5 * codes.length);
  }

  @Test
  void selectsEqualCodesWithoutUnpacking() {
    Random random = new Random(1);
    int searchedCount = 0;
    for (int trial = 0; trial < 2000; trial++) {
      long base = random.nextLong() >> 1;
      long[] codes =
          random
              .longs(
                  1 + random.nextInt(Batch.MAX_ROW_COUNT), base, base + (2L << random.nextInt(22)))
              .toArray();
      long code = trial % 2 == 0 ? base : codes[random.nextInt(codes.length)];
      ByteWriter output = new ByteWriter();
      codec.write(codes, codes.length, output);
      int[] rows = new int[codes.length];
      int count =
          LongBlockCodec.trySelectEqual(
              new ByteReader(output.toByteArray()), codes.length, code, rows);
      if (count >= 0) {
        searchedCount++;
        assertThat(Arrays.copyOf(rows, count))
            .isEqualTo(
                IntStream.range(0, codes.length).filter(row -> codes[row] == code).toArray());
      }
    }
    assertThat(searchedCount).isGreaterThan(500);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 100000, 20", "48, 100000, 26", "400, 100000, 65"})
  void readsSingleRowIdsOfManyGatewaysAndGenerations(
      int groupCount, int spread, int maxBitsPerRow) {
    Random random = new Random(1);
    long[] rowIds = new long[Batch.MAX_ROW_COUNT];
    for (int row = 0; row < rowIds.length; row++) {
      long group = random.nextInt(groupCount);
      rowIds[row] = ((group / 16) << 40) - ((group % 16) << 59) + row + random.nextInt(spread);
    }
    ByteWriter output = new ByteWriter();
    codec.writeRowIds(rowIds, rowIds.length, true, output);
    assertThat(output.getSize() * Byte.SIZE).isLessThan(maxBitsPerRow * rowIds.length);
    long[] decoded = new long[rowIds.length];
    codec.read(new ByteReader(output.toByteArray()), decoded, decoded.length);
    assertThat(decoded).isEqualTo(rowIds);

    ByteReader input = new ByteReader(output.toByteArray());
    assertThat(LongBlockCodec.canReadSelected(input, 3)).isTrue();
    long[] selected = new long[4];
    codec.readSelected(input, rowIds.length, new int[] {9, 0, 77, 2047}, 1, 3, selected);
    assertThat(selected).containsExactly(0, rowIds[0], rowIds[77], rowIds[2047]);
  }

  private int encodeAndCheck(long[] codes) {
    ByteWriter output = new ByteWriter();
    codec.write(codes, codes.length, output);
    long[] decoded = new long[codes.length];
    ByteReader input = new ByteReader(output.toByteArray());
    codec.read(input, decoded, codes.length);
    assertThat(Arrays.mismatch(decoded, codes)).isEqualTo(-1);
    assertThat(input.getRemaining()).isZero();
    int[] rows = new Random(codes.length).ints(8, 0, codes.length).distinct().sorted().toArray();
    long[] selected = new long[rows.length];
    codec.readSelected(
        new ByteReader(output.toByteArray()), codes.length, rows, 0, rows.length, selected);
    assertThat(selected).isEqualTo(Arrays.stream(rows).mapToLong(row -> codes[row]).toArray());
    return output.getSize();
  }
}

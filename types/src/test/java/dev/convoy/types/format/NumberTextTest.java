package dev.convoy.types.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.io.ByteWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NumberTextTest {
  @Test
  void parsesShortNumbersEquallyWithAndWithoutFollowingBytes() {
    Random random = new Random(1);
    byte[] alphabet = "00123456789999..-/:é".getBytes(UTF_8);
    for (int i = 0; i < 1_000_000; i++) {
      byte[] padded = new byte[Long.BYTES];
      for (int position = 0; position < padded.length; position++) {
        padded[position] = alphabet[random.nextInt(alphabet.length)];
      }
      int length = random.nextInt(Long.BYTES);
      int scale = random.nextInt(8);
      assertThat(NumberText.tryParseScaled(padded, 0, length, scale))
          .isEqualTo(NumberText.tryParseScaled(Arrays.copyOf(padded, length), 0, length, scale));
    }
    assertThat(NumberText.tryParseScaled("98765432".getBytes(UTF_8), 0, 8, 0))
        .isEqualTo(98_765_432);
    assertThat(NumberText.tryParseScaled("98765.43".getBytes(UTF_8), 0, 8, 2)).isEqualTo(9_876_543);
  }

  @Test
  void writesScaledLongsAsBigDecimalDoes() {
    Random random = new Random(1);
    LongStream boundaries =
        LongStream.iterate(1, power -> 10 * power)
            .limit(19)
            .flatMap(power -> LongStream.of(power - 1, power, -power));
    Stream.of(
            LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE),
            boundaries,
            LongStream.range(0, 10_000).map(group -> 10_001 * group),
            random.longs(10_000).map(value -> value >> random.nextInt(Long.SIZE)))
        .flatMapToLong(values -> values)
        .forEach(
            value -> {
              for (int scale : new int[] {0, 1 + random.nextInt(22)}) {
                ByteWriter output = new ByteWriter(0);
                NumberText.writeScaled(value, scale, output);
                assertThat(new String(output.toByteArray(), StandardCharsets.US_ASCII))
                    .isEqualTo(BigDecimal.valueOf(value, scale).toPlainString());
              }
            });
  }
}

package dev.convoy.types.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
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
}

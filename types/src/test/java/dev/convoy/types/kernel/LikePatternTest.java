package dev.convoy.types.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class LikePatternTest {
  @Test
  void agreesWithRegularExpressions() {
    Random random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      String pattern = createText(random, "abü€%%%_", 8);
      String text = createText(random, "aabbü€", 24);
      byte[] bytes = ("ab" + text + createText(random, "ab", 12)).getBytes(UTF_8);
      assertThat(new LikePattern(pattern).matches(bytes, 2, 2 + text.getBytes(UTF_8).length))
          .as("'%s' LIKE '%s'", text, pattern)
          .isEqualTo(text.matches(pattern.replace("%", ".*").replace('_', '.')));
    }
  }

  private static String createText(Random random, String alphabet, int maxLength) {
    return random
        .ints(random.nextInt(maxLength), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }
}

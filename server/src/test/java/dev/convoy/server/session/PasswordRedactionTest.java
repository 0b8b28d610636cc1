package dev.convoy.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PasswordRedactionTest {
  @Test
  void removesTheUnsearchedEndOfALongText() {
    assertThat(
            PasswordRedaction.redactUnparsedText("SELECT 1;".repeat(100_000) + "PASSWORD 'secret'"))
        .startsWith("SELECT 1;")
        .hasSizeLessThan(100_000)
        .doesNotContain("secret");
  }
}

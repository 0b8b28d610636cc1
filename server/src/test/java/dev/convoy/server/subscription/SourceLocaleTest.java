package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SourceLocaleTest {
  /** transit-7 */
  @Test
  void knowsOnlyAsciiLettersInSqlAscii() {
    assertThat(new SourceLocale("C.utf8", "C.utf8", "SQL_ASCII").isUnicode()).isFalse();
    assertThat(new SourceLocale("C.utf8", "C.utf8", "UTF8").isUnicode()).isTrue();
  }
}

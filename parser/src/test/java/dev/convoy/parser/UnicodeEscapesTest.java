package dev.convoy.parser;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The definitions of earlier releases keep the values of their incomplete Unicode escapes. */
final class UnicodeEscapesTest {
  @Test
  void parsesStoredTextAsBefore() {
    assertThat(SqlParser.parseExpression("E'C:\\Users'"))
        .isEqualTo(SqlParser.parseExpression("E'C:Users'"));
  }

  @Test
  void replacesOnlyIncompleteEscapes() {
    assertThat(
            UnicodeEscapes.replaceIncompleteEscapes(
                "SELECT '😀\\U', E'$\\Users\\\\U\\U00000041\\n', E'\\U'"))
        .isEqualTo("SELECT '😀\\U', E'$Users\\\\U\\U00000041\\n', E'U'");
  }
}

package dev.convoy.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.parser.SqlParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PasswordRedactionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER SUBSCRIPTION s SET (conninfo = 'postgresql://app:secret@db/app')",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS $$ALTER ROLE app PASSWORD 'secret'$$"
      })
  void removesPasswordOfRefusedStatement(String sql) {
    assertThat(PasswordRedaction.redactStatement(SqlParser.parseStatements(sql).getFirst()))
        .doesNotContain("secret");
  }

  @Test
  void removesTheUnsearchedEndOfALongText() {
    assertThat(
            PasswordRedaction.redactUnparsedText("SELECT 1;".repeat(100_000) + "PASSWORD 'secret'"))
        .startsWith("SELECT 1;")
        .hasSizeLessThan(100_000)
        .doesNotContain("secret");
  }
}

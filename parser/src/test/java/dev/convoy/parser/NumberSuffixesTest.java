package dev.convoy.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class NumberSuffixesTest {
  @Test
  void refusesSuffixOnlyInNewStatements() {
    String sql = "SELECT '\uD83D\uDE9A', 1_000, 0xFF, 2 kg FROM t";
    String validSql = sql.replace("1_", "1 _").replace("0x", "0 x");
    assertThatThrownBy(() -> SqlParser.parseStatements(sql)).hasMessageContaining("\"1_000\"");
    assertThat(SqlParser.parseStatements(validSql)).hasSize(1);
    assertThat(SqlParser.parseQuery(sql)).isEqualTo(SqlParser.parseQuery(validSql));
    assertThat(NumberSuffixes.separateSuffixes(sql)).isEqualTo(validSql);
  }
}

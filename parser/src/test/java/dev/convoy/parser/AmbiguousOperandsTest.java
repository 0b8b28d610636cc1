package dev.convoy.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AmbiguousOperandsTest {
  /** Braces mark the parentheses that a new statement needs. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{a BETWEEN b AND c} OPERATOR(pg_catalog.=) ANY (d)",
        "NOT {a NOT BETWEEN SYMMETRIC b AND c} ~ ALL (SELECT d)",
        "e = {a LIKE b ESCAPE c} OPERATOR(<) SOME (d) IS NULL",
        "'\uD83D\uDE9A', {a::int[]}[1], -{a::int[2]}[1]",
        "{{a::bool[]}[1] BETWEEN b AND c} OPERATOR(=) ANY (d)"
      })
  void refusesOperandOnlyInNewStatements(String template) {
    String sql = "SELECT " + template.replaceAll("[{}]", "");
    String validSql = "SELECT " + template.replace('{', '(').replace('}', ')');
    assertThatThrownBy(() -> SqlParser.parseStatements(sql))
        .hasMessageContaining("without parentheses");
    assertThat(SqlParser.parseStatements(validSql)).hasSize(1);
    assertThat(SqlParser.parseQuery(sql)).isEqualTo(SqlParser.parseQuery(validSql));
    assertThat(AmbiguousOperands.parenthesizeOperands(sql)).isEqualTo(validSql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a BETWEEN b AND c = ANY (d)",
        "SELECT a BETWEEN b AND (c ~ ANY (d))",
        "SELECT a IN (b) OPERATOR(=) ANY (d)",
        "SELECT a[b::int], a::int[1]"
      })
  void acceptsOperandsThatPostgresGroupsEqually(String sql) {
    assertThat(SqlParser.parseStatements(sql)).hasSize(1);
    assertThat(AmbiguousOperands.parenthesizeOperands(sql)).isEqualTo(sql);
  }
}

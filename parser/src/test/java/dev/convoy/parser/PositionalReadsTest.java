package dev.convoy.parser;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionalReadsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM s",
        "SELECT DISTINCT ON (a) * FROM s",
        "SELECT ROW(public.s.*) FROM s",
        "TABLE s",
        "SELECT a FROM s NATURAL JOIN t",
        "SELECT EXISTS (SELECT * FROM s EXCEPT SELECT 1, 2)",
        "SELECT EXISTS (SELECT DISTINCT * FROM s OFFSET 1)",
        "SELECT EXISTS (SELECT 1 FROM (SELECT * FROM s) t (x) WHERE x = 1)"
      })
  void findsAPositionalRead(String query) {
    assertThat(PositionalReads.hasPositionalRead("CREATE MATERIALIZED VIEW m AS " + query))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(a) * sum(b), count(*) FROM s",
        "SELECT (a + 1) * b FROM s",
        "SELECT 'natural table' FROM s",
        "SELECT 1 WHERE EXISTS (SELECT * FROM s WHERE a = 1)"
      })
  void ignoresOtherStarsAndLiterals(String query) {
    assertThat(PositionalReads.hasPositionalRead("CREATE MATERIALIZED VIEW m AS " + query))
        .isFalse();
  }
}

package dev.convoy.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SchemaQualifiersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT 1 OPERATOR(#./) 2 | UNDEFINED_FUNCTION
      SELECT public.t.x COLLATE #."C" | UNDEFINED_OBJECT
      """)
  void refusesAnotherSchemaOnlyInNewStatements(String template, SqlState expectedState) {
    String sql = template.replace("#", "public");
    String validSql = template.replace("#", "pg_catalog");
    assertThatThrownBy(() -> SqlParser.parseStatements(sql))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.getState()).isEqualTo(expectedState));
    assertThat(SqlParser.parseStatements(validSql)).hasSize(1);
    assertThat(SqlParser.parseQuery(sql)).isEqualTo(SqlParser.parseQuery(validSql));
    assertThat(SqlParser.replaceInvalidSchemas(sql)).isEqualTo(validSql);
  }

  /** The binder refuses these: see sql_functions.slt. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT #.abs(#.abs(1))",
        "SELECT * FROM #.generate_series(1, 2)",
        "SELECT 1::#.int4 FROM public.t",
        "SELECT CAST(x AS convoy.#.int4[])"
      })
  void replacesTheSchemasOfFunctionsAndTypes(String template) {
    assertThat(SqlParser.replaceInvalidSchemas(template.replace("#", "public")))
        .isEqualTo(template.replace("#", "pg_catalog"));
  }
}

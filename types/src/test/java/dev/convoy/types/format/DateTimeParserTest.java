package dev.convoy.types.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import org.junit.jupiter.api.Test;

class DateTimeParserTest {
  private static final EvaluationContext CONTEXT = new EvaluationContext("Europe/Berlin", 0, 0);

  /** A leading space makes the general parser read the text. */
  @Test
  void parsesIsoFormsAsTheGeneralParserDoes() {
    for (List<String> parts :
        Lists.cartesianProduct(
            List.of(
                "2026-03-29",
                "2026-10-25",
                "2024-02-29",
                "2026-02-29",
                "0000-01-01",
                "0001-01-01",
                "9999-12-31"),
            List.of(
                "",
                " ",
                " 02:30",
                " 02:30:00",
                "T23:59:59.5",
                " 24:00:00",
                " 01:02:03.1234567",
                " 01:02:03."),
            List.of("", "Z", "+00", "-15", "+16", "+05:45", " BC", "+0x"))) {
      String text = String.join("", parts);
      for (SqlType type : List.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)) {
        assertThat(parseToOutcome(type, text))
            .as("%s '%s'", type, text)
            .isEqualTo(parseToOutcome(type, " " + text));
      }
    }
  }

  private static Object parseToOutcome(SqlType type, String text) {
    try {
      return DateTimeParser.parse(type, text, CONTEXT);
    } catch (SqlException failure) {
      return failure.getState();
    }
  }
}

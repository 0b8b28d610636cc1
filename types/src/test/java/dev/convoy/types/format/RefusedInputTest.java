package dev.convoy.types.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A spelling that PostgreSQL reads is unsupported; any other is the user's mistake. */
final class RefusedInputTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          DATE, 08Jan1999, FEATURE_NOT_SUPPORTED
          DATE, y2001m12d27, FEATURE_NOT_SUPPORTED
          TIMESTAMPTZ, Mon Feb 10 17:32:01 1997 PST, FEATURE_NOT_SUPPORTED
          TIMESTAMPTZ, 10:00 Mar 4 2026, FEATURE_NOT_SUPPORTED
          TIMESTAMPTZ, 2026-03-04 10:00 ART, FEATURE_NOT_SUPPORTED
          TIMESTAMP, today 10:00, FEATURE_NOT_SUPPORTED
          INTERVAL, PT10:30, FEATURE_NOT_SUPPORTED
          INTERVAL, 1 day ago 2 hours, FEATURE_NOT_SUPPORTED
          DATE, on hold, INVALID_DATETIME_FORMAT
          TIMESTAMP, 2026-03-04 14, INVALID_DATETIME_FORMAT
          TIMESTAMPTZ, 2026-03-04 10:00 XYZ, INVALID_DATETIME_FORMAT
          INTERVAL, 2020-03-08, INVALID_DATETIME_FORMAT
          """)
  void classifiesText(TypeKind kind, String text, SqlState expected) {
    SqlException failure =
        catchThrowableOfType(
            SqlException.class,
            () -> TextFormat.parse(SqlType.of(kind), text, EvaluationContext.DEFAULT));
    assertThat(failure.getState()).isEqualTo(expected);
  }

  @Test
  void refusesInvalidBinaryValues() {
    // The digit 10,000, and the length -1.
    assertThat(getBinaryState(SqlType.NUMERIC, "00010000000000002710"))
        .isEqualTo(SqlState.INVALID_BINARY_REPRESENTATION);
    assertThat(
            getBinaryState(
                SqlType.createArray(SqlType.INTEGER), "000000010000000000000017ffffffff00000001"))
        .isEqualTo(SqlState.INVALID_BINARY_REPRESENTATION);
  }

  private static SqlState getBinaryState(SqlType type, String hex) {
    return catchThrowableOfType(
            SqlException.class, () -> BinaryFormat.parse(type, HexFormat.of().parseHex(hex)))
        .getState();
  }
}

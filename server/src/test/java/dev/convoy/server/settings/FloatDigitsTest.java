package dev.convoy.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.SqlException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloatDigitsTest {
  @ParameterizedTest
  @CsvSource({"0, 0A000", "-1, 0A000", "-15, 0A000", "-16, 22023", "4, 22023", "x, 22023"})
  void distinguishesUnsupportedFromInvalidValues(String value, String expectedCode) {
    assertThatThrownBy(() -> Setting.EXTRA_FLOAT_DIGITS.normalizeValue(value))
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState().getCode()).isEqualTo(expectedCode));
  }
}

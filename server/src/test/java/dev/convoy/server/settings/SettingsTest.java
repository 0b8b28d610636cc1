package dev.convoy.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SettingsTest {
  @ParameterizedTest
  @CsvSource({
    "statement_timeout, 1500, 1500ms",
    "statement_timeout, 120 s, 2min",
    "statement_timeout, 0.5s, 500ms",
    "convoy.query_memory_limit, 65536, 64MB",
    "convoy.query_memory_limit, 1gb, 1GB",
    "convoy.query_memory_limit, 1.1TB, 1209462790554B",
    "convoy.query_memory_limit, 9007199254740993B, 9007199254740993B",
    "CONVOY.SUBQUERY_STRATEGY, Magic_Set, magic_set",
    "convoy.enable_cache, false, off",
    "timezone, europe/berlin, Europe/Berlin",
    "datestyle, ISO, 'ISO, MDY'"
  })
  void normalizesValues(String name, String value, String expected) {
    Setting setting = Setting.getByName(name);
    assertThat(Settings.DEFAULTS.withValue(setting, value).getValue(setting)).isEqualTo(expected);
  }

  /** Earlier releases stored these values, the largest ones for an input that overflowed. */
  @ParameterizedTest
  @CsvSource({
    "convoy.query_memory_limit, 1209462790554B",
    "convoy.query_memory_limit, 9223372036854775807B",
    "statement_timeout, 9223372036854775807ms"
  })
  void acceptsStoredDefaults(String name, String value) {
    Setting setting = Setting.getByName(name);
    Settings settings = Settings.createAssigned(Map.of(name, value));
    assertThat(settings.getValue(setting)).isEqualTo(value);
    assertThat(settings.isWithinLimit(setting, "1")).isTrue();
  }

  @ParameterizedTest
  @EnumSource(Setting.class)
  void acceptsEveryNormalizedValueUnchanged(Setting setting) {
    List<String> values = new ArrayList<>(List.of(setting.getDefaultValue(), "T", "utc", "CET"));
    for (String number :
        List.of("0", "0.000001", "1.1", "-3.5", "5.123", "+14", "999999.999999", "999999999999")) {
      for (String unit : List.of("", "B", "kB", "TB", "ms", "min", "d", ":30")) {
        values.add(number + unit);
      }
    }
    for (String value : values) {
      String normalized;
      try {
        normalized = setting.normalizeValue(value);
      } catch (SqlException _) {
        continue;
      }
      assertThat(setting.normalizeValue(normalized)).as(value).isEqualTo(normalized);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "statement_timeout, -1, 22023",
    "statement_timeout, 5 years, 22023",
    "convoy.query_memory_limit, 999999999999TB, 22023",
    "convoy.subquery_strategy, fast, 22023",
    "timezone, Mars/Base, 22023",
    "client_encoding, LATIN1, 0A000",
    "server_version, 16, 55P02",
    "no_such_setting, 1, 42704",
    "transaction_isolation, serializable, 0A000"
  })
  void refusesInvalidValues(String name, String value, String expectedCode) {
    assertThatThrownBy(() -> Settings.DEFAULTS.withValue(Setting.getByName(name), value))
        .isInstanceOfSatisfying(
            SqlException.class,
            exception -> assertThat(exception.getState().getCode()).isEqualTo(expectedCode));
  }
}

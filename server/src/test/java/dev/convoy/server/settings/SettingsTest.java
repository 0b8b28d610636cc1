package dev.convoy.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.SqlException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  @ParameterizedTest
  @CsvSource({
    "statement_timeout, 1500, 1500ms",
    "statement_timeout, 120 s, 2min",
    "statement_timeout, 0.5s, 500ms",
    "convoy.query_memory_limit, 65536, 64MB",
    "convoy.query_memory_limit, 1gb, 1GB",
    "CONVOY.SUBQUERY_STRATEGY, Magic_Set, magic_set",
    "convoy.enable_cache, false, off",
    "timezone, europe/berlin, Europe/Berlin",
    "datestyle, ISO, 'ISO, MDY'"
  })
  void normalizesValues(String name, String value, String expected) {
    Setting setting = Setting.getByName(name);
    assertThat(Settings.DEFAULTS.withValue(setting, value).getValue(setting)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "statement_timeout, -1, 22023",
    "statement_timeout, 5 years, 22023",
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

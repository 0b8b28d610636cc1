package dev.convoy.cli.transfer.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueOptionsTest {
  private final ValueOptions options = new ValueOptions();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "timestamp | 01/02/2026, 10:00:00 | 2026-02-01 10:00:00",
        "timestamp | 1.2.2026, 10:00:00 | 2026-2-1 10:00:00",
        "timestamp | 2026-02-01T10:00:00.123456000Z | 2026-02-01T10:00:00.123456000Z",
        "timestamp | 2026-02-01 10:00 PM | 2026-02-01 10:00 PM",
        "timestamp | 0044-03-15 10:00:00+00 BC | 0044-03-15 10:00:00+00 BC",
        "timestamptz | 2026-02-01 10:00+05 | 2026-02-01 10:00+05",
        "date | Sun 01/02/2026 | 2026-02-01",
        "date | 01. 02. 2026 | 2026-02-01",
        "date | 01 02 2026 | 2026-02-01",
        "date | 20260201 | 20260201",
        "date | Sunday, February 1, 2026 | February 1, 2026",
        "date | 01/02/2026 12:00:00 AM | 2026-02-01 12:00:00 AM",
        "date | 2026-02-01T00:00:00.000Z | 2026-02-01T00:00:00.000Z",
        "date | -infinity | -infinity",
        "date[] | {01/02/2026, NULL,\"03/02/2026\"} | {\"2026-02-01\", NULL,\"2026-02-03\"}",
        "numeric(9,2) | 1.2500 | 1.2500",
        "numeric(9,2) | 1.255e1 | 1.255e1",
        "interval | 0 | 0",
        "interval | 1.25 years 0.1 mon 1.001 ms | 1.25 years 0.1 mon 1.001 ms",
        "interval | PT0.000001H | PT0.000001H",
        "interval | 0.01 lightyear | 0.01 lightyear",
        "real | 1234.50000000 | 1234.50000000",
        "real | -Infinity | -Infinity",
        "double precision | 0.30000000000000004 | 0.30000000000000004",
        "double precision | 0.10000000000000001 | 0.10000000000000001",
      })
  void convertsValuesThatTheColumnHolds(String type, String value, String expected) {
    options.dateOrder = DateNormalizer.DateOrder.DMY;
    assertThat(convertValue(type, value)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "timestamp | 01/02/2026, 10:00:00 | --date-order",
        "date | 01 02 2026 | --date-order",
        "date[] | {01/02/2026} | --date-order",
        "timestamp | 01/02/26, 10:00 | two digits",
        "date | 01-Feb-26 | four digits",
        "date | 010226 | four digits",
        "date | 01/02-2026 | four digits",
        "date | today | four digits",
        "interval | 90000000 | needs a unit",
      })
  void refusesAmbiguousValues(String type, String value, String expectedMessage) {
    options.roundsValues = true;
    assertThatThrownBy(() -> convertValue(type, value)).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "numeric(18,1) | 0.04",
        "numeric(18,1) | 4e-2",
        "numeric(9,2)[] | {\"0.004\"}",
        "date | 2026-01-02 18:30:00",
        "date | 2026-01-02 00:00:01",
        "date | 2026-01-05T10:30:00",
        "date | 2026-01-05T23:30:00-08:00",
        "interval | 0.01 year",
        "interval | P1.1Y",
        "interval | 0.001 century ago",
        "interval | 1.0004 ms",
        "interval | -1.5 us",
        "real | 1234567.89",
        "double precision | 9007199254740993",
        "date | 2026-01-02 12:00 PM",
        "timestamp without time zone | 2026-01-02 18:30:00+05:00",
        "timestamp | 2026-01-02 18:30+05",
        "timestamp | 2026-01-02 18:30 CET",
        "timestamp | 2026-01-02+05:00",
        "timestamp | 2026-01-02T18:30:00.1234567",
        "timestamp with time zone | 2026-01-02 18:30:00.0000001+00",
      })
  void roundsOnlyOnRequest(String type, String value) {
    assertThatThrownBy(() -> convertValue(type, value)).hasMessageContaining("--round");
    options.roundsValues = true;
    assertThat(convertValue(type, value)).isEqualTo(value);
  }

  private String convertValue(String type, String value) {
    return options.createConverter(new TableColumn("value", type)).apply(value);
  }
}

package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A time outside the range of its type is printed, but neither stored nor copied. */
final class TimeRangeTest {
  /** West of UTC this is the day before the first date, also in PostgreSQL. */
  private static final String EARLY_DATE = "(TIMESTAMPTZ '4714-11-24 00:00+00 BC')::date";

  private static final String MESSAGE = "column \"due\" has a date before 4714-11-24 BC";

  private SqlClient client;

  @BeforeEach
  void createTable() throws SQLException {
    client = TestCluster.getShared().connectAs(1, "convoy");
    client.execute("SET TIME ZONE 'America/New_York'");
    client.execute("BEGIN; CREATE TABLE time_range_parcels AS SELECT 1 AS id");
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.execute("ROLLBACK");
    client.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT %s", "DELETE FROM time_range_parcels RETURNING %s"})
  void printsAnEarlyDate(String template) throws SQLException {
    assertThat(client.queryValue(template.formatted(EARLY_DATE))).isEqualTo("4714-11-23 BC");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE time_range_parcels ADD due date DEFAULT %s",
        "ALTER TABLE time_range_parcels ADD due date[] DEFAULT ARRAY[%s]",
        "ALTER TABLE time_range_parcels ADD due date; UPDATE time_range_parcels SET due = %s",
        "ALTER TABLE time_range_parcels ADD due date; INSERT INTO time_range_parcels VALUES (2, %s)",
        "CREATE TABLE time_range_copy AS SELECT ARRAY[%s] AS due FROM time_range_parcels"
      })
  void refusesToStoreAnEarlyDate(String template) {
    assertThat(client.assertFails("22008", template.formatted(EARLY_DATE))).contains(MESSAGE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TIMESTAMP '294276-12-31'",
        "DATE '294001-01-01'::timestamp",
        "DATE '294001-01-01'::timestamptz",
        "TIMESTAMP '294000-12-31 23:00'::timestamptz",
        "make_timestamp(294001, 1, 1, 0, 0, 0)"
      })
  void computesNoTimestampAfterTheLast(String expression) {
    client.assertFails("0A000", "SELECT isfinite(" + expression + ")");
  }
}

package dev.convoy.optimizer.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.optimizer.StatisticsCatalog;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The types of untyped parameters with several references, as recorded from PostgreSQL 15. */
class RepeatedParameterTest {
  private final Binder binder =
      new Binder(new StatisticsCatalog(1000), EvaluationContext.DEFAULT, SqlFunctionProvider.NONE);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT count(*) FILTER (WHERE shipped_at <= $1) FROM shipments WHERE ship_date <= $1 | timestamp without time zone
          SELECT cost * $1 FROM shipments WHERE lane_id > $1 | numeric
          SELECT shipped_at <= $1 FROM shipments GROUP BY shipped_at, ship_date HAVING ship_date <= $1 | timestamp without time zone
          SELECT count(*) FROM shipments WHERE shipped_at <= $1 GROUP BY ship_date <= $1 | timestamp without time zone
          SELECT shipped_at <= $1, ship_date <= $1 FROM shipments GROUP BY 2, 1 | timestamp without time zone
          SELECT (SELECT max(cost * $1) FROM shipments WHERE lane_id > $1) FROM shipments WHERE lane_id < $1 | numeric
          INSERT INTO shipments (shipped_at, ship_date) VALUES ($1::timestamp, $1) | timestamp without time zone
          UPDATE shipments SET ship_date = $1 WHERE shipped_at < $1 | timestamp without time zone
          UPDATE shipments SET ship_date = $1 RETURNING shipped_at < $1 | timestamp without time zone
          INSERT INTO shipments (lane_id) VALUES (1) ON CONFLICT (shipment_id) DO UPDATE SET shipped_at = $1 WHERE shipments.ship_date < $1 | timestamp without time zone
          SELECT lane_id FROM shipments WHERE $1 BETWEEN ship_date AND shipped_at AND shipped_at > $1 | date
          SELECT date_trunc($1, shipped_at) + interval '1 day', grouping(date_trunc($1, shipped_at)) FROM shipments GROUP BY ROLLUP (date_trunc($1, shipped_at)) | text
          SELECT count(*) OVER (PARTITION BY ship_date < $1) FROM shipments WHERE shipped_at < $1 | timestamp without time zone
          SELECT count(*) OVER (PARTITION BY ship_date < $1 ORDER BY shipped_at < $1) FROM shipments | timestamp without time zone
          SELECT array_agg(1 ORDER BY ship_date < $1) FILTER (WHERE shipped_at < $1) FROM shipments | timestamp without time zone
          SELECT (ship_date < $1) IN (SELECT shipped_at < $1 FROM shipments) FROM shipments | timestamp without time zone
          SELECT (ship_date < $1, 1) = (SELECT shipped_at < $1, 1 FROM shipments) FROM shipments | timestamp without time zone
          SELECT CASE WHEN cost > 0 THEN ship_date < $1 WHEN shipped_at < $1 THEN true END FROM shipments | date
          MERGE INTO shipments USING (SELECT 1) s ON true WHEN MATCHED AND cost > 0 THEN UPDATE SET lane_id = (ship_date < $1)::int WHEN MATCHED AND shipped_at < $1 THEN DELETE | date
          SELECT 1 FROM lanes WHERE origin = $1 OR region::char(3) = $1 | text
          SELECT cost + $1 FROM shipments WHERE lane_id > $1 UNION SELECT $1 ORDER BY 1 | numeric
          """)
  void takesTypeFromFirstReferenceInClauseOrder(String sql, String expectedType) {
    assertThat(inferTypes(sql)).map(SqlType::toString).containsExactly(expectedType);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO shipments (ship_date, shipped_at) VALUES ($1, $1)",
        "INSERT INTO shipments (ship_date, shipped_at) VALUES ($1, $1::timestamp)",
        "INSERT INTO shipments (ship_date, shipped_at) SELECT $1, $1",
        "UPDATE shipments SET ship_date = $1, shipped_at = $1",
        "MERGE INTO shipments USING (SELECT 1 j) s ON lane_id = j WHEN NOT MATCHED THEN INSERT (ship_date, shipped_at) VALUES ($1, $1)"
      })
  void refusesInconsistentTypes(String sql) {
    assertThatThrownBy(() -> inferTypes(sql))
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState().getCode()).isEqualTo("42P08"));
  }

  private List<SqlType> inferTypes(String sql) {
    return binder
        .describe(
            (Statement.Bindable) SqlParser.parseStatements(sql).getFirst().statement(), List.of())
        .parameterTypes();
  }
}

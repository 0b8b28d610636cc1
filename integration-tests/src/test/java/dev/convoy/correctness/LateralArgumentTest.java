package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lateral set-returning function runs once for equal arguments, unless they can be wide. */
final class LateralArgumentTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          generate_series(1, n);                 true
          regexp_split_to_table(codes, '-');     true
          jsonb_array_elements(document);        false
          regexp_split_to_table(codes || note, '-'); false
          """)
  void joinsOnlyOnNarrowArguments(String call, boolean expectsJoin) throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          """
          CREATE TEMP TABLE terms (n integer, codes varchar(20), note text, document jsonb);
          INSERT INTO terms SELECT 100 + g % 2, 'a-b', 'c', '[1, 2]' FROM generate_series(1, 2000) g;
          ANALYZE terms""");

      String plan =
          String.join("\n", client.queryRows("EXPLAIN SELECT count(*) FROM terms, " + call));

      assertThat(plan.contains("HashJoin")).as(plan).isEqualTo(expectsJoin);
    }
  }
}

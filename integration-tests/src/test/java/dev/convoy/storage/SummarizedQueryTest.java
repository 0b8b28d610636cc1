package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Aggregations over segments with key summaries return what PostgreSQL returns. */
final class SummarizedQueryTest {
  private static final String CREATE_TABLES =
      """
      CREATE TABLE summarized_sales (id bigint PRIMARY KEY, store integer, sold_on date, due_on date, price numeric(9, 2), units integer, channel text);
      CREATE INDEX ON summarized_sales (store, sold_on) INCLUDE (due_on, price, units, channel);
      INSERT INTO summarized_sales
        SELECT g, nullif(g * 7 % 53, CASE WHEN g < 500 THEN 5 END), DATE '2026-01-01' + g / 40000, DATE '2026-01-01' + g / 40000 + g % 41 - 1,
          CASE WHEN g % 17 > 0 AND g * 7 % 53 <> 9 THEN (g % 9001 - 300) / 100.0 END, g % 13,
          'channel ' || nullif(g % 4, 0) FROM generate_series(1, 119999) g;
      UPDATE summarized_sales SET price = price + 1000 WHERE id BETWEEN 90000 AND 90005;
      DELETE FROM summarized_sales WHERE store = 3 AND id < 40000;
      CREATE TABLE summarized_stores AS SELECT g % 40 AS store, 'region ' || g % 3 AS region FROM generate_series(1, 45) g""";

  private static final String QUERIES =
      """
      SELECT store, count(*), count(price), sum(price), avg(price), min(price), max(units), sum(units) FROM summarized_sales GROUP BY store
      SELECT sold_on, store % 4, avg(units), max(price) FROM summarized_sales WHERE store NOT IN (1, 7, 30) GROUP BY 1, 2
      SELECT sum(price), count(*) FROM summarized_sales WHERE sold_on >= '2026-01-02'
      SELECT sum(price), count(price) FROM summarized_sales WHERE store = 9
      SELECT sum(units), count(*) FROM summarized_sales WHERE store = 3 AND sold_on = '2026-01-01'
      SELECT DISTINCT store FROM summarized_sales WHERE sold_on = '2026-01-01'
      SELECT store, sum(store), count(DISTINCT units), sum(price * units) FROM summarized_sales GROUP BY store
      SELECT region, count(*), sum(price) FROM summarized_sales LEFT JOIN summarized_stores USING (store) GROUP BY region
      SELECT region, count(*), count(price) FROM summarized_stores LEFT JOIN summarized_sales USING (store) GROUP BY region
      SELECT sum(t.store), sum(s.units) FROM summarized_sales s JOIN summarized_stores t ON s.store = t.store
      SELECT store, max(price) FROM summarized_sales WHERE store IN (SELECT store FROM summarized_stores WHERE region = 'region 1') GROUP BY store
      SELECT count(*) FROM summarized_sales s WHERE id % 2000 = 0 AND price > (SELECT avg(price) FROM summarized_sales p WHERE p.store = s.store AND p.sold_on < s.sold_on)
      SELECT store, count(*), sum(price) FROM summarized_sales WHERE sold_on > due_on GROUP BY store
      SELECT store, channel, count(*), count(price), sum(price), max(price) FROM summarized_sales GROUP BY store, channel
      SELECT store, upper(channel), min(price) FROM summarized_sales WHERE channel <> 'channel 2' GROUP BY 1, 2
      SELECT store, units, count(*) FROM summarized_sales WHERE units IN (SELECT store FROM summarized_stores WHERE region = 'region 1') GROUP BY 1, 2
      SELECT DISTINCT store, units FROM summarized_sales WHERE sold_on >= due_on AND sold_on <> '2026-01-02' AND units IN (SELECT store FROM summarized_stores WHERE region = 'region 1')""";

  @Test
  void matchesReference() throws IOException, SQLException {
    try (Connection reference = ReferenceServer.getShared().connect();
        Connection convoy = TestCluster.getShared().connect(1)) {
      for (Connection connection : List.of(reference, convoy)) {
        new SqlClient(connection).execute(CREATE_TABLES);
      }
      new SqlClient(convoy).execute("ANALYZE summarized_sales, summarized_stores");
      for (String sql : QUERIES.lines().toList()) {
        QueryOutcome expected = QueryOutcome.execute(reference, sql).sortRows();
        assertThat((Throwable) expected.error()).isNull();
        for (String usesIndexes : List.of("off", "on")) {
          new SqlClient(convoy).execute("SET convoy.enable_indexes = " + usesIndexes);
          QueryOutcome actual = QueryOutcome.execute(convoy, sql).sortRows();
          assertThat(actual.isEquivalent(expected))
              .as(() -> sql + "\n" + actual.describeDifference(expected))
              .isTrue();
        }
      }
      for (Connection connection : List.of(reference, convoy)) {
        new SqlClient(connection).execute("DROP TABLE summarized_sales, summarized_stores");
      }
    }
  }
}

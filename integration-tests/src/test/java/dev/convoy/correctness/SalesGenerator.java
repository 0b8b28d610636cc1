package dev.convoy.correctness;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Generates a table of sales, changes of it, and aggregations over it. A day is large enough for
 * key summaries and cached aggregates. Sums of {@code weight} are equal in any order.
 */
final class SalesGenerator {
  static final int DAY_COUNT = 6;
  private static final int ROWS_PER_DAY = 50_000;
  private static final int ROW_COUNT = DAY_COUNT * ROWS_PER_DAY;
  private static final int STORE_COUNT = 120;
  private static final Pattern VARIABLE = Pattern.compile("\\$(\\w+)");

  static final String CREATE_SALES =
      """
      CREATE TABLE snapshot_sales (id bigint PRIMARY KEY, store integer, sold_on date NOT NULL, due_on date, paid_on date,
        price numeric(9, 2), units integer, weight float8, ratio numeric, channel text)""";
  static final String CREATE_INDEX =
      "CREATE INDEX snapshot_sales_by_store ON snapshot_sales (store, sold_on) INCLUDE (id, due_on, paid_on, price, units, weight, ratio, channel)";
  static final String CREATE_STORES =
      "CREATE TABLE snapshot_stores AS SELECT g AS store, g % 5 AS region FROM generate_series(0, 125) g";

  // Store 9 has no prices.
  private static final String INSERT =
      """
      INSERT INTO snapshot_sales
      SELECT g, g * 7 %% 120, day, day + 5, day + nullif(g %% 67 / 11, 2), CASE WHEN g %% 17 > 0 AND g * 7 %% 120 <> 9 THEN (g %% 9001 - 300) / 100.0 END,
        g %% 13, g %% 1000 / 4.0, g %% 7, 'channel ' || nullif(g %% 47 / 12, 0)
      FROM (SELECT g, %s AS day FROM generate_series(%s) g) days""";

  private static final List<String> CHANGES =
      """
      UPDATE snapshot_sales SET paid_on = due_on + $small - 3 WHERE id % 997 = $store
      UPDATE snapshot_sales SET paid_on = due_on - $small WHERE sold_on = $day AND id % 5 = $small
      UPDATE snapshot_sales SET price = price + $small, units = units + 1 WHERE id % 499 = $store
      UPDATE snapshot_sales SET price = 1000 + $store WHERE id IN ($id, $id, $id)
      UPDATE snapshot_sales SET price = NULL, weight = NULL WHERE store = $store AND sold_on >= $day
      UPDATE snapshot_sales SET price = nullif($small % 2, 0) WHERE store = 9 AND id % 101 = 3
      UPDATE snapshot_sales SET store = nullif(118 + $small, 122), channel = 'channel $small' WHERE id IN ($id, $id)
      UPDATE snapshot_sales SET sold_on = $day WHERE id % 2003 = $store
      UPDATE snapshot_sales SET weight = (ARRAY[2 ^ 1000::float8, 'Infinity', 'NaN'])[1 + id % 3], ratio = 0.125 WHERE id IN ($id, $id, $id)
      DELETE FROM snapshot_sales WHERE weight > 1000 OR store >= 120 OR store IS NULL
      DELETE FROM snapshot_sales WHERE price >= 87 - $small / 10.0 OR price <= $small / 10.0 - 3
      DELETE FROM snapshot_sales WHERE store = $store AND sold_on <= $day
      DELETE FROM snapshot_sales WHERE store = $store AND channel = 'channel 1'
      DELETE FROM snapshot_sales WHERE id IN ($id, $id, $id, $id)
      DELETE FROM snapshot_sales WHERE sold_on = $day AND id % 41 = $small
      UPDATE snapshot_stores SET region = $small WHERE store = $store"""
          .lines()
          .toList();

  static final List<String> QUERIES =
      """
      SELECT store, count(*), count(price), sum(price), avg(price) FROM snapshot_sales WHERE sold_on BETWEEN $day - 3 AND $day + 3 GROUP BY store
      SELECT store, sold_on, min(price), max(price), sum(units), max(units) FROM snapshot_sales WHERE sold_on >= $day GROUP BY 1, 2
      SELECT store, channel, count(*), count(price), max(price) FROM snapshot_sales WHERE sold_on <= $day GROUP BY 1, 2
      SELECT count(*), sum(price), min(price) FROM snapshot_sales WHERE store IN (9, $store) AND sold_on = $day
      SELECT store, sum(price), count(*) FROM snapshot_sales WHERE store IN (9, 119, 121, $store, $store) GROUP BY store
      SELECT count(*), sum(price * units), sum(id), count(paid_on) FROM snapshot_sales WHERE sold_on >= $day
      SELECT channel, sum(weight), max(weight), sum(ratio), bool_or(price > 1000), bit_xor(units) FROM snapshot_sales GROUP BY channel
      SELECT channel, sum(ratio), count(*) FILTER (WHERE units > $small) FROM snapshot_sales GROUP BY channel
      SELECT units, min(price), max(price), max(channel), sum(price) FILTER (WHERE store = 9) FROM snapshot_sales WHERE id % 3 > 0 GROUP BY units
      SELECT DISTINCT store, channel FROM snapshot_sales WHERE sold_on <> $day
      SELECT DISTINCT store, units FROM snapshot_sales WHERE paid_on > due_on AND store IN (SELECT store FROM snapshot_stores WHERE region = $small)
      SELECT region, count(*), sum(price) FROM snapshot_sales LEFT JOIN snapshot_stores USING (store) GROUP BY region
      SELECT store, (SELECT count(*) FROM snapshot_sales s WHERE s.store = t.store AND sold_on = $day), (SELECT max(price) FROM snapshot_sales s WHERE s.store = t.store) FROM snapshot_stores t WHERE region = $small
      SELECT id, price FROM snapshot_sales s WHERE id IN ($id, $id, $id, $id) AND price > (SELECT avg(price) / 2 FROM snapshot_sales p WHERE p.store = s.store AND p.sold_on BETWEEN s.sold_on - 3 AND s.sold_on)
      SELECT count(*), sum(id) FROM snapshot_sales JOIN (SELECT store, avg(price) AS mean FROM snapshot_sales GROUP BY store) means USING (store) WHERE sold_on = $day AND price > mean
      SELECT id, price, paid_on, channel FROM snapshot_sales WHERE store = $store AND sold_on >= $day AND units > 10"""
          .lines()
          .toList();

  private final Random random;
  private int nextId = ROW_COUNT;

  SalesGenerator(Random random) {
    this.random = random;
  }

  static String createLoad(int dayIndex) {
    int firstId = dayIndex * ROWS_PER_DAY;
    return INSERT.formatted(formatDay(dayIndex), firstId + ", " + (firstId + ROWS_PER_DAY - 1));
  }

  String drawChange() {
    if (random.nextInt(6) > 0) {
      return drawParameters(CHANGES.get(random.nextInt(CHANGES.size())));
    }
    int firstId = nextId;
    nextId += 1 << random.nextInt(12);
    return INSERT.formatted(drawParameters("$day"), firstId + ", " + (nextId - 1));
  }

  String drawParameters(String template) {
    return VARIABLE
        .matcher(template)
        .replaceAll(
            match ->
                switch (match.group(1)) {
                  case "day" -> formatDay(random.nextInt(DAY_COUNT));
                  case "id" -> "" + random.nextInt(nextId);
                  case "store" -> "" + random.nextInt(STORE_COUNT);
                  default -> "" + random.nextInt(5);
                });
  }

  private static String formatDay(int dayIndex) {
    return "DATE '2026-01-0" + (1 + dayIndex) + "'";
  }
}

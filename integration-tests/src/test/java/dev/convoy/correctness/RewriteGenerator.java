package dev.convoy.correctness;

import dev.convoy.correctness.Fragment.Kind;
import java.time.LocalDate;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates the queries for which a rewrite can evaluate differently from the query: ranges of
 * {@code timestamptz} around a change of offset, derived tables with aggregates that depend on the
 * order of their input, joins on mostly NULL keys, and operands that fail for some outer rows.
 */
final class RewriteGenerator {
  private static final int ROW_COUNT = 240;

  private final Random random;

  RewriteGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  /** The times span March and early April 2026, in which most of the drawn zones change offset. */
  static String createScript(long seed) {
    Random random = new Random(seed);
    String rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                id ->
                    "(%d, %d, %d, %s, %s, DATE '2026-03-01' + %d, TIMESTAMPTZ '2026-03-01 00:00+00' + %d * INTERVAL '30 minutes', %d / 7.0)"
                        .formatted(
                            id,
                            random.nextInt(3),
                            random.nextInt(5),
                            random.nextInt(8) == 0 ? "NULL" : random.nextInt(40),
                            random.nextInt(5) < 3
                                ? "NULL"
                                : "ARRAY[nullif(" + random.nextInt(20) + ", 0)]",
                            random.nextInt(40),
                            random.nextInt(40 * 48),
                            random.nextInt(10_000)))
            .collect(Collectors.joining(", "));
    return """
        DROP TABLE IF EXISTS zoned;
        CREATE TABLE zoned (id integer PRIMARY KEY, k integer, g integer, x integer, a integer[], d date, z timestamptz, f double precision);
        INSERT INTO zoned VALUES %s;
        """
        .formatted(rows);
  }

  Fragment createStatement() {
    return Fragment.of(
        Kind.QUERY,
        switch (random.nextInt(11)) {
          case 0, 1, 2 -> createTimeRangeQuery();
          case 3, 4, 5, 6 -> createOrderDependentQuery();
          case 10 -> createRepeatedTiesQuery();
          case 7 -> createNullKeyQuery();
          case 8 -> createFailingOperandQuery();
          default -> createFullJoinQuery();
        });
  }

  private String createTimeRangeQuery() {
    String length = "INTERVAL '" + pick("1 day", "7 days", "20 days", "1 month", "36 hours") + "'";
    String range =
        pick("i.k = o.k AND ", "i.k = o.k AND ", "")
            + (random.nextBoolean()
                ? "i.z " + pick("<", "<=", ">=") + " o.d"
                : pick(
                    "i.z >= o.z - " + length + " AND i.z < o.z",
                    "i.z > o.z AND i.z <= o.z + " + length,
                    "i.z >= o.d - " + length + " AND i.z < o.d",
                    "i.d <= o.z",
                    "i.z >= date_trunc('"
                        + pick("day", "week")
                        + "', o.z) - "
                        + length
                        + " AND i.z < o.z",
                    "i.z::date BETWEEN o.d - 3 AND o.d",
                    "i.z::timestamp > o.z - " + length));
    LocalDate day = LocalDate.of(2026, 3, 1).plusDays(random.nextInt(38));
    // Constants that bound the range's own outer column give the outer rows a common range.
    String position = random.nextInt(8) == 0 ? "o.z::date" : range.contains("o.d") ? "o.d" : "o.z";
    String period =
        "%1$s >= '%2$s' AND %1$s < '%3$s'"
            .formatted(position, day, day.plusDays(1 + random.nextInt(4)));
    String aggregate = pick("count(*)", "count(*)", "sum(i.x)", "max(i.id)", "count(DISTINCT i.x)");
    return pick(
            "SELECT o.k, %1$s FROM zoned o JOIN zoned i ON %2$s WHERE %3$s GROUP BY 1",
            "SELECT o.d, %1$s FROM zoned o JOIN zoned i ON %2$s WHERE %3$s GROUP BY 1",
            "SELECT %1$s FROM zoned o JOIN zoned i ON %2$s WHERE %3$s",
            "SELECT o.id, %1$s FROM zoned o LEFT JOIN zoned i ON %2$s WHERE %3$s GROUP BY 1",
            "SELECT o.id, (SELECT %1$s FROM zoned i WHERE %2$s) FROM zoned o WHERE %3$s",
            "SELECT o.id, (SELECT i.id FROM zoned i WHERE %2$s ORDER BY i.z DESC, i.id LIMIT 1) FROM zoned o WHERE %3$s",
            "SELECT o.id, i.id FROM zoned o JOIN zoned i ON %2$s WHERE %3$s AND i.g = 0")
        .formatted(aggregate, range, period);
  }

  /** Each result is the same for all values that one evaluation of {@code i.v} can have. */
  private String createOrderDependentQuery() {
    String groups =
        "(SELECT k, g, count(*) AS n, max(x) AS x, %s AS v FROM zoned WHERE id > %d GROUP BY k, g)"
            .formatted(
                pick(
                    "avg(f)",
                    "sum(f)",
                    "stddev(f)",
                    "(array_agg(id))[1]",
                    "ascii(string_agg(chr(65 + id % 26), ''))"),
                -random.nextInt(1000));
    String range = pick("i.n > o.g AND i.x >= o.x", "i.g <> o.g AND i.n > o.x / 2", "i.x <> o.x");
    String direction = pick("", " DESC");
    return pick(
            "SELECT o.id, (SELECT i.g FROM %1$s i WHERE i.k = o.k AND %2$s ORDER BY i.v%3$s LIMIT 1) IS NULL FROM zoned o",
            "SELECT o.id, (SELECT i.g FROM %1$s i WHERE i.k = o.k ORDER BY abs(i.v - o.f), i.g LIMIT 1) IS NULL FROM zoned o",
            "SELECT DISTINCT ON (o.id) o.id FROM zoned o JOIN %1$s i ON i.k = o.k ORDER BY o.id, abs(i.v - o.f), i.g%3$s",
            "SELECT count(*) FILTER (WHERE c + 0 < 2) FROM zoned o, LATERAL (SELECT count(*) AS c FROM %1$s i WHERE i.k = o.k AND i.v > o.id) r WHERE c >= 2",
            "SELECT o.id, (SELECT count(*) FROM %1$s i WHERE i.k = o.k AND (i.v < o.id OR i.v >= o.id)) FROM zoned o",
            "SELECT DISTINCT o.k FROM %1$s o WHERE o.v = (SELECT max(i.v) FROM %1$s i WHERE i.k = o.k)",
            "SELECT count(*) FROM %1$s o JOIN %1$s i USING (k, g, v)")
        .formatted(groups, range, direction);
  }

  /** Both occurrences of the derived table must break its ties alike. */
  private String createRepeatedTiesQuery() {
    String rows =
        pick(
            "SELECT id, sum(f) OVER (PARTITION BY k) AS v FROM zoned",
            "SELECT id, row_number() OVER (PARTITION BY g ORDER BY k) AS v FROM zoned",
            "SELECT DISTINCT ON (g) id, 40 / (x + 1) AS v FROM zoned ORDER BY g, k",
            "SELECT id, f AS v FROM zoned ORDER BY k LIMIT 7");
    return pick(
            "SELECT count(*) FROM ((%1$s) EXCEPT ALL (%1$s)) r",
            "SELECT count(*) FROM (%1$s) o WHERE NOT EXISTS (SELECT FROM (%1$s) i WHERE i.id = o.id AND i.v IS NOT DISTINCT FROM o.v)")
        .formatted(rows);
  }

  private String createNullKeyQuery() {
    return pick(
            "SELECT o.id, count(i.id) FROM zoned o LEFT JOIN zoned i ON %s GROUP BY 1",
            "SELECT count(*), sum(o.id * i.id) FROM zoned o JOIN zoned i ON %s",
            "SELECT o.id FROM zoned o WHERE NOT EXISTS (SELECT FROM zoned i WHERE %s)")
        .formatted(
            pick("i.a = o.a", "i.a IS NOT DISTINCT FROM o.a", "ARRAY[i.x] = o.a")
                + pick("", " AND i.id <> o.id", " AND i.g = 1"));
  }

  /** The operand fails for some outer rows. The subquery is either empty or has rows for all. */
  private String createFailingOperandQuery() {
    return pick(
            "SELECT o.id, (SELECT count(*) FROM zoned i WHERE %1$s AND i.x = %2$s) FROM zoned o",
            "SELECT o.id, (SELECT max(i.id) FROM zoned i WHERE %1$s AND i.x < %2$s) FROM zoned o",
            "SELECT o.id, (SELECT i.id FROM zoned i WHERE %1$s AND i.x >= %2$s ORDER BY i.x, i.id LIMIT 1) FROM zoned o",
            "SELECT o.id, %2$s IN (SELECT i.x FROM zoned i WHERE %1$s) FROM zoned o",
            "SELECT o.id, CASE WHEN o.g > 0 THEN %2$s NOT IN (SELECT i.x FROM zoned i WHERE %1$s) END FROM zoned o",
            "SELECT o.id, (%2$s, o.k) IN (SELECT i.id, i.k FROM zoned i WHERE %1$s) FROM zoned o")
        .formatted(
            pick("i.g > 9", "i.g > 9", "i.g = 1"), pick("40 / o.g", "40 / (o.g + 1)", "o.x + 1"));
  }

  private String createFullJoinQuery() {
    String join =
        "(SELECT id, k, x FROM zoned WHERE g = 0) l FULL JOIN (SELECT x, k, g FROM zoned WHERE id < 40) r ON l.x = r.x AND %sEXISTS (SELECT FROM zoned i WHERE i.x = l.id / 6 AND i.g = r.g%s)"
            .formatted(pick("", "NOT "), pick("", " AND i.k <> r.k"));
    return pick(
            "SELECT * FROM %s",
            "SELECT o.id, (SELECT count(l.id) + 100 * count(r.g) FROM %s WHERE coalesce(l.k, r.k) = o.k) FROM zoned o WHERE o.id < 9")
        .formatted(join);
  }

  private String pick(String... options) {
    return options[random.nextInt(options.length)];
  }
}

package dev.convoy.correctness;

import dev.convoy.correctness.Fragment.Kind;
import java.util.Random;

/**
 * Generates reports with one row per key, whose subqueries count, look up or unite the rows of that
 * key, and near misses of them.
 */
final class DimensionReportGenerator {
  private final Random random;
  private final ExpressionGenerator expressions;
  private final String innerTable;

  DimensionReportGenerator(Random random, ExpressionGenerator expressions) {
    this.random = random;
    this.expressions = expressions;
    innerTable = RandomTables.drawName(random);
  }

  Fragment createStatement() {
    String stored =
        pick(
            "SELECT * FROM %s",
            "SELECT id, k, rank() OVER (ORDER BY x)::integer AS x, n, d FROM %s",
            "SELECT min(id) AS id, k, min(x) AS x, sum(n) AS n, d FROM %s GROUP BY k, d");
    String outer =
        pick(
            "keyed",
            "mixed",
            "skewed",
            "stored",
            "(SELECT k AS id, k, min(x) AS x, avg(n) AS n, max(d) AS d FROM sparse GROUP BY k)");
    String row =
        " FROM "
            + innerTable
            + " i WHERE "
            + pick(
                "i.id = o.k",
                "i.k = o.id ORDER BY i.d DESC, i.id LIMIT 1",
                "i.k = o.k AND i.d < o.d ORDER BY i.d DESC, i.id LIMIT 1");
    return Fragment.of(
        Kind.QUERY,
        "WITH stored AS ("
            + stored.formatted(innerTable)
            + ") SELECT o.id, "
            + String.join(", ", createValue(row), createValue(row), createValue(row))
            + " FROM "
            + outer
            + " o WHERE "
            + pickRange("o")
            + " AND $",
        Fragment.of(
            Kind.PREDICATE,
            pick(
                "true",
                "(SELECT count(*)"
                    + createRows()
                    + ") "
                    + expressions.pickComparison()
                    + pick(" 0", " 1"),
                "(SELECT i.x" + row + ") > 0")));
  }

  private String createValue(String row) {
    return switch (random.nextInt(4)) {
      case 0 ->
          "(SELECT "
              + pick("count(*)", "avg(i.n)", "count(DISTINCT i.x)", "max(i.d)")
              + createRows()
              + " AND "
              + pickThreshold()
              + ")";
      case 1 ->
          pick(
              "EXISTS (SELECT" + createRows() + " AND " + pickThreshold() + ")",
              "(SELECT "
                  + pick("count(*)", "sum(x)")
                  + " FROM (SELECT i.x"
                  + createRows()
                  + pick(" UNION ", " UNION ALL ")
                  + pick("SELECT i.x", "SELECT i.k")
                  + createRows()
                  + ") u)");
      default ->
          "(SELECT "
              + pick("i.x", "i.n", "i.d", "coalesce(i.x, o.x)", "1")
              + row
              + pick("", "", "", " OFFSET 1")
              + ")";
    };
  }

  private String createRows() {
    return " FROM "
        + pick(innerTable, "stored")
        + " i WHERE "
        + pick(
            "i.k = o.id",
            "i.k = o.id",
            "i.x = o.id",
            "i.k = o.k",
            "i.k IS NOT DISTINCT FROM o.id",
            "true")
        + " AND "
        + pickRange("i");
  }

  private String pickThreshold() {
    return pick(
        "i.n > o.n / 3",
        "i.x <= o.n / 7",
        "i.n >= o.n AND i.x < o.x",
        "i.d BETWEEN o.d - 2 AND o.d",
        "i.n < o.n AND o.x > 0");
  }

  private String pickRange(String alias) {
    return pick(
            "true",
            "%s.d = '2026-01-03'",
            "%s.d = '2026-01-05'",
            "%s.d > '2026-01-02'",
            "%s.d BETWEEN '2026-01-02' AND '2026-01-06'",
            "%s.x < 4")
        .formatted(alias);
  }

  private String pick(String... options) {
    return expressions.pick(options);
  }
}

package dev.convoy.correctness;

import dev.convoy.correctness.Fragment.Kind;
import java.util.Random;

/**
 * Generates the lookups of rows {@code i} for rows {@code o} that the optimizer gives keys or
 * ranges, and near misses of them.
 */
final class LookupGenerator {
  private final Random random;
  private final ExpressionGenerator expressions;
  private final String outerTable;
  private final String innerTable;

  LookupGenerator(Random random, ExpressionGenerator expressions) {
    this.random = random;
    this.expressions = expressions;
    outerTable = RandomTables.drawName(random);
    innerTable = RandomTables.drawName(random);
  }

  Fragment createStatement() {
    String join =
        " FROM " + outerTable + " o " + pick("", "LEFT ") + "JOIN " + innerTable + " i ON $";
    String source = " FROM " + innerTable + " i WHERE $";
    String lateral =
        "SELECT o.id, g.* FROM " + outerTable + " o " + pick("", "LEFT ") + "JOIN LATERAL (SELECT ";
    String template =
        switch (random.nextInt(13)) {
          case 9 -> "SELECT o.id, i.x" + join + " WHERE i." + pick("id", "k", "x") + " IS NULL";
          case 10 ->
              "SELECT * FROM (SELECT o.id, i.id AS match, row_number() OVER (PARTITION BY "
                  + pick("o.id", "o.id", "o.k", "i.id", "o.id, i.s")
                  + createOrder()
                  + ", o.id) AS position"
                  + join
                  + ") r WHERE position <= "
                  + pick("1", "1", "2");
          case 11, 12 ->
              lateral
                  + "i.id"
                  + source
                  + createOrder()
                  + pick(" LIMIT 1", " LIMIT 1", " LIMIT 2 OFFSET 1")
                  + ") g ON true";
          case 8 ->
              "SELECT o.id, (SELECT min(abs("
                  + pickDifference()
                  + "))"
                  + source
                  + ") FROM "
                  + outerTable
                  + " o";
          case 0, 1 ->
              "SELECT o.id, i.id"
                  + join
                  + pick("", "", " JOIN keyed c ON c.id = o.k", " LEFT JOIN keyed c ON c.id = i.k");
          case 2 ->
              "SELECT "
                  + pick("o.id", "o.s", "i.k", "o.t::date")
                  + ", "
                  + pickAggregates()
                  + join
                  + " GROUP BY 1";
          case 3 ->
              "SELECT o.id FROM "
                  + outerTable
                  + " o WHERE "
                  + pick("EXISTS", "NOT EXISTS", "o.x NOT IN", "o.x = 1 OR EXISTS")
                  + " (SELECT i.x"
                  + source
                  + ")";
          case 4 ->
              lateral
                  + pick("i.s", "i.x", "i.k % 2")
                  + ", "
                  + pickAggregates()
                  + source
                  + " GROUP BY 1"
                  + pick("", " ORDER BY 2, 1 LIMIT 1")
                  + ") g ON true";
          case 5 ->
              "SELECT o.id, (SELECT i.id"
                  + source
                  + createNearestOrder()
                  + " LIMIT 1) FROM "
                  + outerTable
                  + " o";
          default ->
              lateral
                  + "i.id, coalesce(i.x, o.x)"
                  + source
                  + createNearestOrder()
                  + pick(" LIMIT 1", " LIMIT 3", " LIMIT 1 OFFSET 1")
                  + ") g ON true";
        };
    Fragment lookup =
        template.contains("abs(") && random.nextBoolean()
            ? Fragment.of(Kind.PREDICATE, "true")
            : createCondition();
    return Fragment.of(
        Kind.QUERY,
        template,
        Fragment.of(
            Kind.PREDICATE,
            "$ AND $",
            Fragment.of(
                Kind.PREDICATE,
                pick(
                    "true",
                    "true",
                    "i.k = o.k",
                    "i.k = o.k",
                    "i.s <> 'a'",
                    "o.x > 0",
                    "o.d = DATE '2026-01-04'",
                    "i.id <> o.id")),
            lookup));
  }

  private Fragment createCondition() {
    String less = pick(" < ", " <= ");
    String length = "INTERVAL '" + pick("1 day", "6 hours", "1 month", "0") + "'";
    return Fragment.of(
        Kind.PREDICATE,
        switch (random.nextInt(9)) {
          case 7, 8 ->
              pick(
                  "i.t" + less + "o.t",
                  "(i.d, i.id)" + less + "(o.d, o.id)",
                  "(o.x, o.s, o.n)" + less + "(i.x, i.s, i.n)",
                  "(i.x = o.x AND i.id > o.id OR i.x" + less + "o.x)");
          case 0 ->
              pick(
                  "(i.x = o.x OR i.x IS NULL AND o.x IS NULL)",
                  "(i.n = o.x OR o.x IS NULL AND i.n IS NULL)",
                  "(i.x = o.x OR i.x IS NULL AND o.y IS NULL)",
                  "(i.x = o.x OR i.y = o.y)",
                  "(i.id = o.id OR i.s = o.s AND i.n > o.n OR i.d = o.d)");
          case 1 ->
              pick("abs(%s)", "abs(%s)", "abs(%s) / 21600", "%s").formatted(pickDifference())
                  + pick(less, less, " > ")
                  + pick("1", "2", "1.25", "0", "-1", "21600", "o.x", "0.3 * o.n", "o.n::float8");
          case 2 ->
              pick(
                  "i.t BETWEEN o.t - " + length + " AND o.t + " + length,
                  "o.d BETWEEN i.d + 1 AND i.d + 3",
                  "i.n > o.n - 1.5 AND i.n" + less + "o.n",
                  "i.x BETWEEN o.y - 3 AND o.y - 1");
          case 3 ->
              pick(
                  "o.x >= i.x AND o.x" + less + "i.y",
                  "i.n BETWEEN o.x AND o.y",
                  "o.n::real BETWEEN i.x::real AND i.y::real",
                  "o.n >= i.n::float8 - 0.5 AND o.n" + less + "i.n::float8 + 1",
                  "o.t >= i.d AND (i.t IS NULL OR o.t" + less + "i.t)",
                  "(o.x >= i.k OR i.k IS NULL) AND o.x < coalesce(i.y, 99)");
          case 4 ->
              pick(
                      "o.s || o.x LIKE %s || '%%'",
                      "position(%s IN o.s || o.x) = 1",
                      "starts_with(o.s || o.x, %s)",
                      "left(o.s || o.x, length(%1$s)) = %1$s",
                      "%s LIKE o.s || '_'",
                      "substr(o.s || o.x, 1, i.k) = %s")
                  .formatted(pick("i.s", "left(i.s || i.x, i.k)", "'_' || i.x", "i.s || '\\'"));
          default -> createLatestRowCondition();
        });
  }

  private String createLatestRowCondition() {
    String position = pick("t", "d", "n");
    String candidates =
        " FROM %s q WHERE q.k = %s AND q.%3$s %4$s o.%3$s%5$s"
            .formatted(
                innerTable,
                pick("o.k", "i.k"),
                position,
                pick("<=", "<=", "<"),
                pick("", "", " AND q.s <> 'a'"));
    return "i.k = o.k AND "
        + pick(
                "i.%1$s " + pick("=", "IN") + " (SELECT max(q.%1$s)%2$s)",
                "i.id = (SELECT q.id%2$s ORDER BY q.%1$s DESC, q.id LIMIT 1)",
                "i.%1$s <= o.%1$s AND NOT EXISTS (SELECT 1%2$s AND q.%1$s "
                    + pick(">", ">", "<", ">=")
                    + " i.%1$s)",
                "i.%1$s <= o.%1$s AND i.%1$s "
                    + pick(">=", ">=", ">", "<=")
                    + " ALL (SELECT q.%1$s%2$s)",
                "NOT EXISTS (SELECT 1%2$s AND q.%1$s > i.%1$s)")
            .formatted(position, candidates);
  }

  private String createOrder() {
    return random.nextInt(3) == 0
        ? createNearestOrder()
        : " ORDER BY "
            + pick("i.t", "i.d", "i.x", "coalesce(i.x, o.x)")
            + expressions.pickDirection()
            + ", i.id";
  }

  private String createNearestOrder() {
    return " ORDER BY abs("
        + pickDifference()
        + ")"
        + pick("", "", expressions.pickDirection())
        + ", "
        + pick("i.t", "i.x", "i.s")
        + expressions.pickDirection()
        + ", i.id";
  }

  private String pickDifference() {
    return pick(
        "i.x - o.x",
        "o.y - i.x",
        "i.n - o.n",
        "o.x - i.n",
        "i.d - o.d",
        "extract(epoch FROM i.t) - extract(epoch FROM o.t)",
        "i.n::float8 - o.n::float8",
        "o.x::real - i.n::real",
        "i.y::real - CASE o.k WHEN 0 THEN 1e17 WHEN 2 THEN 'Infinity' WHEN 3 THEN 'NaN' ELSE o.n::float8 END",
        "extract(epoch FROM o.t - i.t)");
  }

  private String pickAggregates() {
    return pick(
        "count(*)",
        "count(i.x), max(i.n)",
        "avg(i.n)",
        "sum(coalesce(i.x, 1))",
        "count(*) FILTER (WHERE i.s = 'a')",
        "count(DISTINCT i.x)");
  }

  private String pick(String... options) {
    return expressions.pick(options);
  }
}

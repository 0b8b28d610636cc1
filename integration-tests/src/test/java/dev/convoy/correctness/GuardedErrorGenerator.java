package dev.convoy.correctness;

import dev.convoy.correctness.Fragment.Kind;
import java.util.List;
import java.util.Random;

/**
 * Generates queries with an expression that fails on rows that the query does not read. The errors
 * have codes that {@link RandomQueryTest} does not compare, so a query counts only if PostgreSQL
 * answers it.
 */
final class GuardedErrorGenerator {
  private final Random random;
  private final ExpressionGenerator expressions;
  private final String table;

  /** Fails where x is -1. */
  private final String failingValue;

  GuardedErrorGenerator(Random random, ExpressionGenerator expressions) {
    this.random = random;
    this.expressions = expressions;
    table = RandomTables.drawName(random);
    failingValue = expressions.pick("floor(sqrt(x))", "x - 2147483647 - 1", "round(ln(x + 1))");
  }

  Fragment createStatement() {
    return switch (random.nextInt(7)) {
      case 0, 1 -> createDerivedTableQuery();
      case 2 -> createUnionQuery();
      case 3, 4 -> createOverflowQuery();
      case 5 -> createCommonTableQuery();
      default ->
          Fragment.of(
              Kind.QUERY,
              "SELECT o.id, $ FROM " + table + " o",
              expressions.createReusingPredicate(this::createLookup));
    };
  }

  /** Returns a column, or a subquery that has at most one row although no constraint says so. */
  private Fragment createLookup() {
    String column = expressions.pick("k", "x");
    return Fragment.of(
        Kind.VALUE,
        expressions.pick(
            "o." + column,
            "(SELECT " + column + " FROM skewed i WHERE i.id = o.id)",
            "(SELECT " + column + " FROM copied i WHERE i.id = o.k)"));
  }

  private Fragment createDerivedTableQuery() {
    String protection =
        expressions
            .pick(
                "WHERE v.x IN (SELECT k FROM %1$s)",
                "WHERE v.x >= (SELECT min(k) FROM %1$s)",
                "WHERE EXISTS (SELECT 1 FROM %1$s i WHERE i.y <= v.x)",
                "WHERE v.x NOT IN (SELECT -id FROM keyed)",
                "JOIN %1$s i ON i.k = v.x WHERE true",
                "RIGHT JOIN %1$s i ON i.id = v.x WHERE true")
            .formatted(RandomTables.drawName(random));
    return Fragment.of(
        Kind.QUERY,
        "SELECT %s FROM (SELECT id, x, %s AS value FROM %s) v %s AND $"
            .formatted(
                expressions.pick("v.id, v.value", "max(v.value)"), failingValue, table, protection),
        expressions.createPredicate(new Scope(List.of("v.id", "v.x"), List.of(), null)));
  }

  private Fragment createUnionQuery() {
    String branch = "SELECT x, " + failingValue + " AS value FROM ";
    return Fragment.of(
        Kind.QUERY,
        "SELECT * FROM (%s %s %s) u WHERE %s"
            .formatted(
                branch + table,
                expressions.pick("UNION ALL", "UNION", "INTERSECT"),
                branch + RandomTables.drawName(random),
                expressions.pick("x >= 0", "x * 2 >= 0", "x + 1 > 0 AND 12 / (x + 1) > 2")));
  }

  /** Only the inner rows with k = 1 overflow. */
  private Fragment createOverflowQuery() {
    String large =
        "CASE WHEN i.k = 1 THEN %s END"
            .formatted(
                expressions.pick(
                    "1e308::float8 ELSE i.x",
                    "3e38::real ELSE i.x",
                    "INTERVAL '170000000 years' ELSE INTERVAL '1 day'"));
    String source = " FROM " + table + " i WHERE i.k " + expressions.pick("=", "=", ">=") + " o.k";
    String value =
        expressions.pick(
            "(SELECT sum(" + large + ")" + source + ")",
            "EXISTS (SELECT 1"
                + source
                + " GROUP BY i.s HAVING max(CASE WHEN i.k = 1 THEN 2147483647 ELSE i.x END) * 2 "
                + expressions.pickComparison()
                + " o.x)");
    return Fragment.of(
        Kind.QUERY,
        "SELECT o.id, "
            + value
            + " FROM "
            + RandomTables.drawName(random)
            + " o WHERE o.k % 5 > 1");
  }

  private Fragment createCommonTableQuery() {
    String reader =
        expressions.pick(
            "(SELECT max(value) FROM c)",
            "(SELECT max(value) FROM c) - (SELECT min(value) FROM c WHERE c.k = o.k)");
    return Fragment.of(
        Kind.QUERY,
        "WITH c AS %s(SELECT k, %s AS value FROM %s) SELECT %s FROM keyed o"
            .formatted(
                expressions.pick("", "MATERIALIZED "),
                failingValue,
                table,
                expressions
                    .pick("CASE WHEN o.k < 0 THEN %s ELSE o.x END", "coalesce(o.x, %s)")
                    .formatted(reader)));
  }
}

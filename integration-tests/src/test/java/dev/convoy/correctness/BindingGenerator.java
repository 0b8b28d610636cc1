package dev.convoy.correctness;

import dev.convoy.correctness.Fragment.Kind;
import java.util.Random;

/**
 * Generates statements whose result depends on which expressions are one grouping key, or on a type
 * or value that an earlier statement fixed. Each line of a fragment is one statement.
 */
final class BindingGenerator {
  private final Random random;
  private final ExpressionGenerator expressions;

  BindingGenerator(Random random, ExpressionGenerator expressions) {
    this.random = random;
    this.expressions = expressions;
  }

  Fragment createStatement() {
    String table = RandomTables.drawName(random);
    String name = "generated_" + random.nextInt(Integer.MAX_VALUE);
    return Fragment.of(
        Kind.SYNTAX,
        switch (random.nextInt(7)) {
          case 0 ->
              "SELECT y, count(*) FROM (SELECT x AS y FROM %s) a %s JOIN mixed b USING (y) GROUP BY %s"
                  .formatted(
                      table,
                      expressions.pick("INNER", "LEFT", "RIGHT", "FULL"),
                      expressions.pick("a.y", "b.y", "y", "a.y, b.y", "CUBE (a.y, b.y)"));
          case 1 ->
              "SELECT %1$s, %1$s AS copy, count(*) FROM %2$s GROUP BY %3$s (%1$s, copy)"
                  .formatted(expressions.pick("k", "x + 1"), table, pickGrouping());
          case 2 ->
              "SELECT k, s, percentile_disc(%s / 4.0) WITHIN GROUP (ORDER BY y) FROM %s GROUP BY %s (k, s)"
                  .formatted(expressions.pick("k", "coalesce(k, 1)"), table, pickGrouping());
          case 3 ->
              "INSERT INTO keyed SELECT v.id, k, v.x, y, n, s, d, t FROM keyed, (VALUES (%d, %d), (%d, %d)) v(id, x) WHERE keyed.id = 0 ORDER BY v.x%s ON CONFLICT (id) DO UPDATE SET x = excluded.x WHERE excluded.x > keyed.x RETURNING id, x"
                  .formatted(
                      6 + random.nextInt(2),
                      random.nextInt(3) - 1,
                      6,
                      2 + random.nextInt(5),
                      expressions.pickDirection());
          case 4 ->
              "CREATE TABLE %1$s AS SELECT id, %2$s AS n FROM %3$s\nINSERT INTO %1$s VALUES (0, 1.23456) RETURNING n"
                  .formatted(
                      name,
                      expressions
                          .pick(
                              "%s",
                              "CASE WHEN k > 1 THEN %s END",
                              "coalesce(%1$s, %1$s)",
                              "nullif(%s, '1')",
                              "max(%s) OVER ()")
                          .formatted(expressions.pick("n", "x::numeric(4, 1)", "s::varchar(3)")),
                      table);
          case 5 ->
              "SET LOCAL TIME ZONE 'America/Lima'\nCREATE VIEW %1$s AS SELECT id FROM %2$s WHERE %3$s < '2026-01-0%4$d 10:00'\nSET LOCAL TIME ZONE 'Asia/Tokyo'\nSELECT * FROM %1$s"
                  .formatted(
                      name,
                      table,
                      expressions.pick("t", "t::timestamptz", "t AT TIME ZONE 'UTC'"),
                      1 + random.nextInt(8));
          default ->
              "PREPARE %1$s (%2$s) AS SELECT $1\nEXECUTE %1$s ('1.256')"
                  .formatted(name, expressions.pick("numeric(4, 1)", "varchar(2)", "real"));
        });
  }

  private String pickGrouping() {
    return expressions.pick("GROUPING SETS", "ROLLUP", "CUBE");
  }
}

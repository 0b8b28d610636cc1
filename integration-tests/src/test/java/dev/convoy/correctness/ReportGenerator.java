package dev.convoy.correctness;

import dev.convoy.correctness.Fragment.Kind;
import java.util.Random;

/**
 * Generates the queries of dashboards: one table, filtered by constants, whose subqueries correlate
 * by a key and a range. The optimizer has special forms for these, which {@link QueryGenerator}
 * rarely reaches.
 */
final class ReportGenerator {
  private final Random random;
  private final ExpressionGenerator expressions;
  private final String innerTable;
  private final Fragment sharedCorrelation;

  ReportGenerator(Random random, ExpressionGenerator expressions) {
    this.random = random;
    this.expressions = expressions;
    innerTable = RandomTables.drawName(random);
    sharedCorrelation = createCorrelation();
  }

  Fragment createStatement() {
    String table = random.nextBoolean() ? innerTable : RandomTables.drawName(random);
    Fragment filter =
        Fragment.of(
            Kind.PREDICATE,
            "$ AND $",
            createConstantFilter("o"),
            random.nextInt(4) == 0 ? createConstantFilter("o") : createPredicate());
    String from = " FROM " + table + " o WHERE $";
    return switch (random.nextInt(6)) {
      case 0 ->
          Fragment.of(
              Kind.QUERY,
              "SELECT o.id, o.n, count(*) OVER ()"
                  + from
                  + " ORDER BY o.n"
                  + expressions.pickDirection()
                  + ", o.id LIMIT 5",
              filter);
      case 1 ->
          Fragment.of(
              Kind.QUERY,
              "SELECT " + pick("o.s", "o.k", "o.d") + ", count(*), sum(o.n)" + from + " GROUP BY 1",
              filter);
      case 2 ->
          Fragment.of(
              Kind.QUERY,
              "SELECT o.id, $, $" + from + " ORDER BY " + pick("2 DESC, 1", "1") + " LIMIT 20",
              createScalar(),
              createScalar(),
              filter);
      case 3 ->
          Fragment.of(
              Kind.QUERY,
              "SELECT o.id, top.* FROM "
                  + table
                  + " o "
                  + pick("LEFT ", "")
                  + "JOIN LATERAL ($) top ON true WHERE $",
              createSubquery("i.id, i.n", createOrder() + " LIMIT " + (1 + random.nextInt(3))),
              filter);
      default ->
          Fragment.of(
              Kind.QUERY, "SELECT o.id, $, $" + from, createScalar(), createScalar(), filter);
    };
  }

  private Fragment createPredicate() {
    String comparison = " " + expressions.pickComparison() + " ";
    String column = pick("n", "n", "x", "s");
    return switch (random.nextInt(9)) {
      case 0, 1 ->
          Fragment.of(
              Kind.PREDICATE,
              "o.n" + comparison + pick("$", "1.2 * $", "$ / 2", "coalesce($, 0)"),
              createScalar());
      case 2 ->
          Fragment.of(
              Kind.PREDICATE,
              "($)" + comparison + random.nextInt(4),
              createSubquery(pick("count(*)", "count(*)", "count(i.x)"), ""));
      case 3, 4 ->
          Fragment.of(
              Kind.PREDICATE, pick("EXISTS ($)", "NOT EXISTS ($)"), createSubquery("1", ""));
      case 5 ->
          Fragment.of(
              Kind.PREDICATE,
              "o." + column + comparison + pick("ALL", "ANY") + " ($)",
              createSubquery("i." + column, ""));
      case 6 ->
          Fragment.of(
              Kind.PREDICATE,
              "o." + column + pick(" IN", " NOT IN") + " ($)",
              createSubquery("i." + column, ""));
      case 7 ->
          Fragment.of(
              Kind.PREDICATE,
              "($ " + pick("OR", "AND") + " $)",
              createPredicate(),
              createPredicate());
      default ->
          Fragment.of(
              Kind.PREDICATE, "o.n = ($)", createSubquery(pick("max(i.n)", "min(i.n)"), ""));
    };
  }

  private Fragment createScalar() {
    if (random.nextInt(10) == 0) {
      String source = " FROM " + innerTable + " i WHERE $)";
      return Fragment.of(
          Kind.VALUE,
          "(SELECT " + pick("count(*) FILTER (WHERE i.n > $)", "max(abs(i.n - $))") + source,
          Fragment.of(
              Kind.VALUE, "(SELECT " + pick("avg(i.n)", "min(i.x)") + source, sharedCorrelation),
          sharedCorrelation);
    }
    if (random.nextInt(4) == 0) {
      return Fragment.of(
          Kind.VALUE, "($)", createSubquery(pick("i.n", "i.id"), createOrder() + " LIMIT 1"));
    }
    return Fragment.of(
        Kind.VALUE,
        "($)",
        createSubquery(
            pick(
                "count(*)",
                "count(i.x)",
                "avg(i.n)",
                "avg(i.n)",
                "sum(i.n)",
                "sum(i.y)",
                "avg(i.x)",
                "max(i.n)",
                "min(i.x)",
                "count(DISTINCT i.s)",
                "count(*) FILTER (WHERE i.s = 'a')",
                "var_samp(i.n)",
                "percentile_disc(0.9) WITHIN GROUP (ORDER BY i.n)",
                "sum(i.n - o.n)",
                "max(i.d) - min(i.d)"),
            ""));
  }

  private Fragment createSubquery(String outputs, String suffix) {
    Fragment filter =
        random.nextInt(3) == 0 ? createConstantFilter("i") : Fragment.of(Kind.PREDICATE, "true");
    return Fragment.of(
        Kind.SYNTAX,
        "SELECT " + outputs + " FROM " + innerTable + " i WHERE $ AND $" + suffix,
        random.nextBoolean() ? sharedCorrelation : createCorrelation(),
        filter);
  }

  private String createOrder() {
    return " ORDER BY "
        + pick("i.t", "i.t", "i.d", "i.n")
        + expressions.pickDirection()
        + ", i.id"
        + pick("", " DESC");
  }

  private Fragment createCorrelation() {
    Fragment key =
        Fragment.of(
            Kind.PREDICATE,
            pick(
                "i.k = o.k",
                "i.k = o.k",
                "i.k = o.k",
                "i.k = o.k AND i.s = o.s",
                "i.k = o.k AND i.d = o.d",
                "i.id = o.k",
                "i.k = o.id",
                "i.y = o.x",
                "i.s = o.s",
                "true"));
    return random.nextInt(4) == 0
        ? Fragment.of(Kind.PREDICATE, "$ AND $ AND $", key, createRange(), createRange())
        : Fragment.of(Kind.PREDICATE, "$ AND $", key, createRange());
  }

  private Fragment createRange() {
    String comparison = " " + expressions.pickComparison() + " ";
    String length =
        "INTERVAL '" + pick("1 day", "3 days", "36 hours", "1 month", "90 minutes") + "'";
    return Fragment.of(
        Kind.PREDICATE,
        pick(
            "true",
            "i.d BETWEEN o.d - " + random.nextInt(5) + " AND o.d - " + (random.nextInt(3) - 1),
            "i.t >= o.t - " + length + " AND i.t < o.t",
            "i.t BETWEEN o.t AND o.t + " + length,
            "i.t" + comparison + "o.t",
            "i.t < o.t",
            "i.n" + comparison + "o.n",
            "i.id" + comparison + "o.id",
            "i.d" + comparison + "o.t::date",
            "i.t > o.d - " + length + " AND i.t <= o.d",
            "i.d + 2" + comparison + "o.d",
            "o.d - i.d BETWEEN 0 AND 2",
            "i.x > o.x - 2 AND i.x <= o.y",
            "date_trunc('day', i.t) = date_trunc('day', o.t)"));
  }

  private Fragment createConstantFilter(String alias) {
    String day = "DATE '2026-01-0" + (1 + random.nextInt(8)) + "'";
    return Fragment.of(
        Kind.PREDICATE,
        pick(
                "true",
                "%1$s.d = %2$s",
                "%1$s.d BETWEEN %2$s - 3 AND %2$s",
                "%1$s.t >= %2$s AND %1$s.t < %2$s + INTERVAL '2 days'",
                "%1$s.t::date = %2$s",
                "%1$s.s <> 'b'",
                "%1$s.k IN (1, 2)",
                "%1$s.k = 1",
                "%1$s.n IS NOT NULL",
                "%1$s.id %% 3 = 0",
                "%1$s.x < %1$s.y")
            .formatted(alias, day));
  }

  private String pick(String... options) {
    return expressions.pick(options);
  }
}

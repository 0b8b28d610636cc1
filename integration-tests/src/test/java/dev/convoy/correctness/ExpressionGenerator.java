package dev.convoy.correctness;

import dev.convoy.correctness.Fragment.Kind;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Generates integer values, predicates and aggregates that cannot fail and do not depend on row
 * order.
 */
final class ExpressionGenerator {
  private final Random random;
  private final QueryGenerator queries;

  ExpressionGenerator(Random random, QueryGenerator queries) {
    this.random = random;
    this.queries = queries;
  }

  Fragment createValue(Scope scope) {
    if (queries.drawSubquery(scope, 0.22)) {
      return Fragment.of(Kind.VALUE, "($)", queries.createSingleRowQuery(scope, 1));
    }
    return switch (random.nextInt(23)) {
      case 8 ->
          Fragment.of(
              Kind.VALUE,
              pick(
                      "length(coalesce(%1$s, 0)::text)",
                      "ascii(%2$s)", "(%3$s - DATE '2026-01-03')", "round(%1$s)")
                  .formatted(
                      scope.drawOuter(random).drawColumn(random, "n", "1.50"),
                      scope.drawColumn(random, "s", "'c'"),
                      scope.drawColumn(random, "d", "DATE '2026-01-04'")));
      case 0 ->
          Fragment.of(
              Kind.VALUE, "($ " + pick("+", "-") + " $)", createValue(scope), createValue(scope));
      case 1 ->
          Fragment.of(
              Kind.VALUE,
              pick("coalesce", "coalesce", "nullif", "greatest") + "($, $)",
              createValue(scope),
              createValue(scope));
      case 2 ->
          Fragment.of(
              Kind.VALUE,
              "CASE WHEN $ THEN $ ELSE $ END",
              createPredicate(scope),
              createValue(scope),
              createValue(scope));
      case 3 ->
          Fragment.of(Kind.VALUE, "($ " + pick("% 3", "* 2", "+ 1") + ")", createValue(scope));
      case 4 -> Fragment.of(Kind.VALUE, "($)::integer", createPredicate(scope));
      case 5 ->
          Fragment.of(Kind.VALUE, pick("0::integer", "1::integer", "3::bigint", "NULL::integer"));
      case 6, 7 -> Fragment.of(Kind.VALUE, scope.drawOuter(random).drawValue(random));
      default -> Fragment.of(Kind.VALUE, scope.drawValue(random));
    };
  }

  Fragment createPredicate(Scope scope) {
    if (queries.drawSubquery(scope, 0.5)) {
      return createSubqueryPredicate(scope);
    }
    return switch (random.nextInt(14)) {
      case 12 -> createReusingPredicate(() -> createValue(scope));
      case 13 -> createTypedPredicate(scope);
      case 0, 1 ->
          Fragment.of(
              Kind.PREDICATE,
              "($ " + pick("AND", "OR", "OR") + " $)",
              createPredicate(scope),
              createPredicate(scope));
      case 2 ->
          Fragment.of(
              Kind.PREDICATE,
              pick("(NOT $)", "(($) IS NOT TRUE)", "(($) IS NULL)", "(($) IS NOT FALSE)"),
              createPredicate(scope));
      case 3 ->
          Fragment.of(
              Kind.PREDICATE,
              "$ "
                  + pick(
                      "IS NULL",
                      "IS NOT NULL",
                      "IS NOT NULL",
                      "IN (0, 1, 4)",
                      "NOT IN (2, 3)",
                      "BETWEEN 1 AND 4"),
              createValue(scope));
      case 4, 5 ->
          Fragment.of(
              Kind.PREDICATE,
              "$ " + pickComparison() + " " + random.nextInt(5),
              createValue(scope));
      case 6 -> createCorrelation(scope, scope.drawOuter(random));
      default ->
          Fragment.of(
              Kind.PREDICATE,
              "$ "
                  + pick(
                      pickComparison(),
                      pickComparison(),
                      "IS DISTINCT FROM",
                      "IS NOT DISTINCT FROM")
                  + " $",
              createValue(scope),
              createValue(scope));
    };
  }

  /** Returns a predicate that reads its operands in several branches. */
  Fragment createReusingPredicate(Supplier<Fragment> operands) {
    return Fragment.of(
        Kind.PREDICATE,
        pick(
            "$ BETWEEN SYMMETRIC $ AND $",
            "$ NOT BETWEEN SYMMETRIC $ AND $",
            "($, $) IN ((1, 1), (2, $), (0, 3), (3, 0))",
            "($, $) NOT IN ((0, $), (1, 2))",
            "($, $) BETWEEN (1, 1) AND (3, $)",
            "$ IN (1, $, $)"),
        operands.get(),
        operands.get(),
        operands.get());
  }

  /** Returns a predicate whose result depends on how its operands' types are resolved. */
  private Fragment createTypedPredicate(Scope scope) {
    Scope other = scope.drawOuter(random);
    String row = scope.drawColumn(random, "*", "");
    String date = scope.drawColumn(random, "d", "DATE '2026-01-03'");
    String end = pick("INTERVAL '2 days'", "DATE '2026-01-06'");
    return Fragment.of(
        Kind.PREDICATE,
        switch (random.nextInt(row.isEmpty() ? 2 : 3)) {
          case 0 ->
              "(%s / 10.0)::%s IN (%s, %s)"
                  .formatted(
                      scope.drawValue(random),
                      pick("real", "float8", "numeric", "integer"),
                      pick("0.1", "0.3"),
                      pick("0.2", "'0.0'", "NULL", other.drawValue(random)));
          case 1 ->
              "(%s, %s) OVERLAPS (DATE '2026-01-04', %s)"
                  .formatted(date, pick(end, date + " + 1"), end);
          default ->
              row
                  + " "
                  + pick(pickComparison(), "IS DISTINCT FROM")
                  + " "
                  + other.drawColumn(random, "*", row);
        });
  }

  /** Returns an equality, a range or both between the columns of two scopes. */
  Fragment createCorrelation(Scope left, Scope right) {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          Fragment.of(
              Kind.PREDICATE, "$ AND $", createEquality(left, right), createRange(left, right));
      case 3, 4 -> createRange(left, right);
      case 6 ->
          random.nextBoolean()
              ? createEquality(left, right)
              : Fragment.of(
                  Kind.PREDICATE,
                  pick(
                          "(%1$s = %2$s OR (%1$s IS NULL AND %2$s IS NULL))",
                          "abs(%1$s - %2$s) <= 1",
                          "(%1$s = %2$s OR %3$s = %4$s)",
                          "%2$s >= %1$s AND %2$s < %3$s")
                      .formatted(
                          left.drawValue(random),
                          right.drawValue(random),
                          left.drawValue(random),
                          right.drawValue(random)));
      case 5 ->
          Fragment.of(
              Kind.PREDICATE,
              "($ " + pick("AND", "OR") + " $)",
              createEquality(left, right),
              createCorrelation(left, left.drawOuter(random)));
      default -> createEquality(left, right);
    };
  }

  /** Returns an aggregate that belongs to the level of {@code scope}. */
  Fragment createAggregate(Scope scope) {
    Fragment column = Fragment.of(Kind.SYNTAX, scope.drawValue(random));
    Fragment argument =
        random.nextInt(4) > 0
            ? column
            : Fragment.of(Kind.SYNTAX, pick("$ + $", "coalesce($, $)"), column, createValue(scope));
    String call =
        pick(
            "count(*)",
            "count(*)",
            "count($)",
            "sum($)",
            "sum($)",
            "min($)",
            "max($)",
            "max($)",
            "count(DISTINCT $)",
            "sum(DISTINCT $)",
            "avg($)",
            "bool_or($ > 2)",
            "bool_and($ > 0)",
            "stddev_pop($)",
            "percentile_disc(0.5) WITHIN GROUP (ORDER BY $)",
            "cardinality(array_agg($))");
    Fragment aggregate =
        call.equals("count(*)")
            ? Fragment.of(Kind.VALUE, call)
            : Fragment.of(Kind.VALUE, call, argument);
    if (random.nextInt(7) == 0 && !call.startsWith("cardinality")) {
      aggregate =
          Fragment.of(
              Kind.VALUE,
              "$ FILTER (WHERE $ IS NULL OR $)",
              new Fragment(Kind.SYNTAX, call, aggregate.children()),
              column,
              createPredicate(scope));
    }
    if (call.startsWith("cardinality") && random.nextBoolean()) {
      return Fragment.of(
          Kind.VALUE,
          "(array_agg(DISTINCT $ ORDER BY $" + pickDirection() + "))[1]",
          argument,
          argument);
    }
    if (call.startsWith("avg") || call.startsWith("stddev")) {
      return Fragment.of(Kind.VALUE, "round($ * 2)", aggregate);
    }
    return call.startsWith("bool") ? Fragment.of(Kind.VALUE, "($)::integer", aggregate) : aggregate;
  }

  /** Returns a window call whose value is the same for all peers. */
  Fragment createWindow(Scope scope) {
    String call =
        pick(
            "rank()",
            "dense_rank()",
            "count(*)",
            "sum(" + scope.drawValue(random) + ")",
            "max(" + scope.drawValue(random) + ")");
    String frame =
        pick(
            "",
            "",
            " RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING",
            " GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE GROUP");
    return Fragment.of(
        Kind.VALUE,
        call
            + " OVER ("
            + pick("", "PARTITION BY " + scope.drawValue(random))
            + " ORDER BY $"
            + pickDirection()
            + frame
            + ")",
        createValue(scope));
  }

  String pickDirection() {
    return pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST");
  }

  String pick(String... options) {
    return options[random.nextInt(options.length)];
  }

  String pickComparison() {
    return pick("=", "<>", "<", "<=", ">", ">=");
  }

  private Fragment createEquality(Scope left, Scope right) {
    String text =
        switch (random.nextInt(10)) {
          case 0 ->
              left.drawColumn(random, "s", "'a'") + " = " + right.drawColumn(random, "s", "'b'");
          case 1 -> left.drawColumn(random, "n", "1.5") + " = " + right.drawValue(random);
          case 2, 3, 4 ->
              left.drawColumn(random, pick("k", "k", "id"), left.drawValue(random))
                  + " = "
                  + right.drawColumn(random, pick("k", "k", "id"), right.drawValue(random));
          default ->
              left.drawValue(random)
                  + pick(" = ", " = ", " = ", " % 3 = ", " = 1 + ", " IS NOT DISTINCT FROM ")
                  + right.drawValue(random);
        };
    return Fragment.of(Kind.PREDICATE, text);
  }

  private Fragment createRange(Scope left, Scope right) {
    String date = right.drawColumn(random, "d", "DATE '2026-01-05'");
    return Fragment.of(
        Kind.PREDICATE,
        switch (random.nextInt(6)) {
          case 0 ->
              left.drawColumn(random, "d", date)
                  + " BETWEEN "
                  + date
                  + " - 3 AND "
                  + date
                  + pick("", " - 1");
          case 1 ->
              left.drawValue(random)
                  + " BETWEEN "
                  + right.drawValue(random)
                  + " - 2 AND "
                  + right.drawValue(random);
          case 2 ->
              left.drawColumn(random, "n", "1.5")
                  + " "
                  + pickComparison()
                  + " "
                  + right.drawColumn(random, "n", "2.5");
          default ->
              left.drawValue(random) + " " + pickComparison() + " " + right.drawValue(random);
        });
  }

  /**
   * The coalesce keeps PostgreSQL 15 from assuming that NULL = ANY (an empty array) is NULL, by
   * which it drops rows of outer joins.
   */
  private Fragment createSubqueryPredicate(Scope scope) {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          Fragment.of(
              Kind.PREDICATE, pick("EXISTS ($)", "NOT EXISTS ($)"), queries.createQuery(scope, 1));
      case 3, 4, 5 ->
          Fragment.of(
              Kind.PREDICATE,
              pick("$ IN ($)", "$ NOT IN ($)"),
              createValue(scope),
              queries.createQuery(scope, 1));
      case 6, 7 ->
          Fragment.of(
              Kind.PREDICATE,
              "$ " + pickComparison() + pick(" ANY", " ALL") + " ($)",
              createValue(scope),
              queries.createQuery(scope, 1));
      case 8 ->
          Fragment.of(
              Kind.PREDICATE,
              "($, $) " + pick("IN", "NOT IN", "NOT IN", "< ANY", "<> ALL", ">= ALL") + " ($)",
              createValue(scope),
              createValue(scope),
              queries.createQuery(scope, 2));
      case 9 ->
          random.nextBoolean()
              ? Fragment.of(
                  Kind.PREDICATE,
                  "($, $) " + pickComparison() + " ($)",
                  createValue(scope),
                  createValue(scope),
                  queries.createSingleRowQuery(scope, 2))
              : Fragment.of(
                  Kind.PREDICATE,
                  "coalesce($, NULL) = ANY (ARRAY($))",
                  createValue(scope),
                  queries.createQuery(scope, 1));
      default ->
          Fragment.of(
              Kind.PREDICATE,
              "$ " + pickComparison() + pick(" ($)", " ($)", " 0.75 * ($)"),
              createValue(scope),
              queries.createSingleRowQuery(scope, 1));
    };
  }
}

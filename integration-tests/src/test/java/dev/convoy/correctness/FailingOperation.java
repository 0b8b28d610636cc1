package dev.convoy.correctness;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An integer expression that raises {@code sqlState} if its operand is 0, and succeeds for NULL and
 * for 1 to 12. In {@code sql}, {@code $1} stands for the operand.
 */
record FailingOperation(String sqlState, String sql) {
  static final List<FailingOperation> ALL =
      List.of(
          new FailingOperation("22012", "(12 / $1)"),
          new FailingOperation("22003", "(2147483647 - $1 + 1 - 2147483640)"),
          new FailingOperation("22003", "((32768 - $1)::smallint - 32760)"),
          new FailingOperation("22P02", "ltrim($1::text, '0')::integer"),
          new FailingOperation("2201E", "round(2 * ln($1::float8))::integer"),
          new FailingOperation("22008", "(make_date(2020, 1, $1) - DATE '2020-01-01')"),
          new FailingOperation("22011", "length(substr('abcde', 1, $1 - 1))"),
          new FailingOperation("23514", "$1::failing_positive::integer"),
          new FailingOperation(
              "22023", "(SELECT count(*)::integer FROM generate_series(1, 6, $1))"),
          new FailingOperation(
              "22014",
              "(SELECT max(tile) FROM (SELECT ntile($1) OVER (ORDER BY n) AS tile FROM failing_pairs) tiles)"),
          new FailingOperation("21000", "(SELECT n FROM failing_pairs WHERE n = $1)"));

  /** The objects that {@link #ALL} uses. */
  static final String SCRIPT =
      """
      DROP DOMAIN IF EXISTS failing_positive;
      CREATE DOMAIN failing_positive AS integer CHECK (VALUE > 0);
      DROP TABLE IF EXISTS failing_pairs;
      CREATE TABLE failing_pairs AS SELECT generate_series(0, 12) AS n UNION ALL SELECT 0;
      """;

  private static final Pattern PLACEHOLDER = Pattern.compile("<<([\\w.]+)>>");

  static boolean isRaisedState(String sqlState) {
    return ALL.stream().anyMatch(operation -> operation.sqlState.equals(sqlState));
  }

  /**
   * Replaces each {@code <<column>>} of {@code query} by the result of {@code format} for an
   * operation that {@code seed} selects. Half of the queries have one operation throughout.
   */
  static String fillPlaceholders(
      String query, long seed, Function<FailingOperation, String> format) {
    SplittableRandom random = new SplittableRandom(~seed);
    List<FailingOperation> operations =
        random.nextBoolean() ? ALL : List.of(ALL.get(random.nextInt(ALL.size())));
    return PLACEHOLDER
        .matcher(query)
        .replaceAll(
            placeholder ->
                Matcher.quoteReplacement(
                    format
                        .apply(operations.get(random.nextInt(operations.size())))
                        .replace("$1", placeholder.group(1))));
  }

  /** Returns an expression that has the value {@code replacement} where this one fails. */
  String replaceFailure(String replacement) {
    return "CASE $1 WHEN 0 THEN " + replacement + " ELSE " + sql + " END";
  }
}

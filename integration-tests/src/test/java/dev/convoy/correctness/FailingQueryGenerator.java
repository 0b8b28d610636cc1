package dev.convoy.correctness;

import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates queries with expressions that can fail in every clause. {@code <<x>>} stands for a
 * {@link FailingOperation} on the column x.
 *
 * <p>The column {@code unread} is zero only in rows whose key {@code k} the other table lacks, and
 * {@code reached} in any rows. A query whose operands are {@code unread} reads no failed value.
 */
final class FailingQueryGenerator {
  private final SplittableRandom random;
  private final boolean readsFailedValues;

  FailingQueryGenerator(long seed, boolean readsFailedValues) {
    random = new SplittableRandom(seed);
    this.readsFailedValues = readsFailedValues;
  }

  String createScript() {
    return FailingOperation.SCRIPT
        + createTable("failing_outer", 8)
        + createTable("failing_inner", 9);
  }

  private String createTable(String name, int unmatchedKey) {
    String rows =
        IntStream.rangeClosed(1, 18)
            .mapToObj(
                id ->
                    "(%d, %d, %s, %s, %d)"
                        .formatted(
                            id,
                            id % 6 == 0 ? unmatchedKey : id % 6,
                            pick("NULL", "1", "2", "3", "4", "6", "12"),
                            id % 6 == 0 ? "0" : pick("NULL", "1", "2", "3", "4", "6"),
                            id == unmatchedKey ? 0 : random.nextInt(12)))
            .collect(Collectors.joining(", "));
    return """
        DROP TABLE IF EXISTS %1$s;
        CREATE TABLE %1$s (id integer PRIMARY KEY, k integer, x integer, unread integer, reached integer);
        INSERT INTO %1$s VALUES %2$s;
        """
        .formatted(name, rows);
  }

  String createQuery() {
    String outer = createRelation("failing_outer") + " o";
    return switch (random.nextInt(8)) {
      case 0, 1 -> "SELECT id, %s FROM %s".formatted(createScalar("o", 1), outer);
      case 2 -> "SELECT id FROM %s WHERE %s".formatted(outer, createPredicate("o", 1));
      case 3 -> "SELECT id, %s FROM %s".formatted(createPredicate("o", 1), outer);
      case 4 ->
          "SELECT o.id, i.id, %s FROM %s %s JOIN %s i ON %s %s"
              .formatted(
                  createValue("i"),
                  outer,
                  readsFailedValues ? pick("", "LEFT", "FULL") : pick("", "LEFT"),
                  createRelation("failing_inner"),
                  createCorrelation("i", "o", 0),
                  pick("", "WHERE i.x IS NULL", "WHERE o.x > 2"));
      case 5 ->
          "SELECT x, sum(CASE WHEN k < %s THEN v + s END) FROM (SELECT o.*, %s AS s FROM %s) t GROUP BY x"
              .formatted(pick("2", "8"), createScalar("o", 1), outer);
      case 6 ->
          "SELECT id FROM (SELECT o.* FROM %s WHERE %s ORDER BY id LIMIT 4 OFFSET %s) t WHERE x > 2"
              .formatted(outer, createPredicate("o", 1), pick("0", "2"));
      default ->
          "SELECT o.id, l.* FROM %s LEFT JOIN LATERAL (SELECT %s AS v FROM %s) l ON l.v > %s"
              .formatted(outer, createValue("oi"), createRows("o", 0), createValue("o"));
    };
  }

  /** Returns a relation with the columns of {@code table} and a column {@code v}. */
  private String createRelation(String table) {
    String value = random.nextInt(3) == 0 ? "t.x" : createDivision("t");
    // Every outer row is read, and so is the value that selects it.
    String selector = readsFailedValues || table.equals("failing_inner") ? value : "t.x";
    return pick(
            "(SELECT *, VALUE AS v FROM TABLE t)",
            "(SELECT *, VALUE AS v FROM TABLE t)",
            "(SELECT *, x AS v FROM TABLE t WHERE SELECTOR > 1)",
            "(WITH w AS MATERIALIZED (SELECT *, VALUE AS v FROM TABLE t) SELECT * FROM w)",
            "(SELECT *, VALUE AS v FROM TABLE t WHERE id > 7 UNION ALL SELECT *, x FROM TABLE WHERE id <= 7)",
            "(SELECT *, max(VALUE) AS v FROM TABLE t GROUP BY id, k, x, unread, reached)",
            "(SELECT *, min(VALUE) OVER (PARTITION BY k) AS v FROM TABLE t)",
            "(SELECT DISTINCT ON (k) *, VALUE AS v FROM TABLE t ORDER BY k, SELECTOR, id)")
        .replace("VALUE", value)
        .replace("SELECTOR", selector)
        .replace("TABLE", table);
  }

  private String createScalar(String outer, int depth) {
    String value = createValue(outer + "i");
    String rows = createRows(outer, depth);
    return switch (random.nextInt(5)) {
      case 0 -> "(SELECT count(*) FROM %s)".formatted(rows);
      case 1 -> "(SELECT %s FROM %s AND %si.id < 7)".formatted(value, rows, outer);
      case 2 ->
          "(SELECT %s FROM %s ORDER BY %s, %si.id LIMIT 1)"
              .formatted(value, rows, createValue(outer + "i"), outer);
      default -> "(SELECT %s(%s) FROM %s)".formatted(pick("sum", "max", "count"), value, rows);
    };
  }

  private String createPredicate(String outer, int depth) {
    return switch (random.nextInt(3)) {
      case 0 -> pick("", "NOT ") + "EXISTS (SELECT FROM " + createRows(outer, depth) + ")";
      case 1 ->
          "%s %s (SELECT %s FROM %s)"
              .formatted(
                  createValue(outer),
                  pick("IN", "NOT IN", "> ANY", "<= ALL"),
                  createValue(outer + "i"),
                  createRows(outer, depth));
      default -> outer + ".x " + pick("<", "=", ">") + " " + createScalar(outer, depth);
    };
  }

  private String createRows(String outer, int depth) {
    String inner = outer + "i";
    return "%s %s WHERE %s"
        .formatted(createRelation("failing_inner"), inner, createCorrelation(inner, outer, depth));
  }

  private String createCorrelation(String inner, String outer, int depth) {
    String key = inner + ".k = " + outer + ".k";
    String condition =
        switch (random.nextInt(depth > 0 ? 6 : 5)) {
          case 0 -> "true";
          case 1 -> createValue(pick(inner, outer)) + " > 2";
          case 2 -> "%s IN (%s, %s.id)".formatted(createValue(inner), createValue(outer), outer);
          case 5 -> createPredicate(inner, depth - 1);
          default ->
              createValue(inner)
                  + pick(" = ", " < ", " >= ", " <> ", " IS NOT DISTINCT FROM ")
                  + createValue(outer);
        };
    return pick(key + " AND " + condition, condition + " AND " + key);
  }

  private String createValue(String alias) {
    return pick(alias + ".x", alias + ".v", "coalesce(" + alias + ".v, 2)", createDivision(alias));
  }

  private String createDivision(String alias) {
    boolean isReached = readsFailedValues && random.nextInt(3) == 0;
    return "<<" + alias + (isReached ? ".reached>>" : ".unread>>");
  }

  private String pick(String... options) {
    return options[random.nextInt(options.length)];
  }
}

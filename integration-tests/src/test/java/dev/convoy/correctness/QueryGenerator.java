package dev.convoy.correctness;

import dev.convoy.correctness.Fragment.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates one query over {@link RandomTables} from a seed, with up to six levels of subqueries.
 * Its rows and its error are the same in every valid plan: a LIMIT sorts by all columns, and only
 * the outermost select list can fail.
 */
final class QueryGenerator {
  private static final int MAX_DEPTH = 6;
  private static final int MAX_RECURSION_COUNT = 3;

  private record Source(Fragment fragment, Scope scope) {}

  private final Random random;
  private final ExpressionGenerator expressions;
  private final Deque<String> visibleCteNames = new ArrayDeque<>();
  private final boolean prefersDepth;
  private int remainingSubqueryCount;
  private int remainingRecursionCount;
  private int aliasCount;

  QueryGenerator(long seed, boolean usesRecursion) {
    remainingRecursionCount = usesRecursion ? MAX_RECURSION_COUNT : 0;
    random = new Random(new SplittableRandom(seed).nextLong());
    expressions = new ExpressionGenerator(random, this);
    prefersDepth = random.nextInt(6) == 0;
    remainingSubqueryCount = prefersDepth ? MAX_DEPTH + 1 : 1 + random.nextInt(5);
  }

  Fragment createStatement() {
    if (remainingRecursionCount > 0) {
      return createSelectStatement();
    }
    if (random.nextInt(4) == 0) {
      return new ReportGenerator(random, expressions).createStatement();
    }
    if (random.nextInt(25) == 0) {
      return createWrite();
    }
    if (random.nextInt(10) == 0) {
      return new GuardedErrorGenerator(random, expressions).createStatement();
    }
    if (random.nextInt(8) == 0) {
      return new LookupGenerator(random, expressions).createStatement();
    }
    if (random.nextInt(6) == 0) {
      return new DimensionReportGenerator(random, expressions).createStatement();
    }
    if (random.nextInt(15) == 0) {
      return new BindingGenerator(random, expressions).createStatement();
    }
    return createSelectStatement();
  }

  private Fragment createSelectStatement() {
    if (!prefersDepth && random.nextInt(3) == 0) {
      return createQuery(null, 2);
    }
    Source source = createSource(null);
    Scope scope = source.scope();
    Fragment filter =
        random.nextBoolean()
            ? Fragment.of(Kind.PREDICATE, "true")
            : expressions.createPredicate(scope);
    remainingSubqueryCount = Math.max(remainingSubqueryCount, 1);
    Fragment value =
        switch (random.nextInt(8)) {
          case 0 ->
              Fragment.of(
                  Kind.VALUE,
                  "CASE WHEN $ THEN $ END",
                  expressions.createPredicate(scope),
                  createFailingValue(scope));
          case 1 -> createFailingValue(scope);
          case 2, 3, 4 -> Fragment.of(Kind.VALUE, "($)", createSingleRowQuery(scope, 1));
          default -> Fragment.of(Kind.VALUE, "($)::integer", expressions.createPredicate(scope));
        };
    return Fragment.of(
        Kind.QUERY,
        "SELECT " + scope.drawValue(random) + ", $ FROM $ WHERE $",
        value,
        source.fragment(),
        filter);
  }

  /** Decides whether to add a subquery below {@code scope}, and counts it. */
  boolean drawSubquery(@Nullable Scope scope, double probability) {
    boolean isDrawn =
        remainingSubqueryCount > 0
            && (scope == null || scope.getDepth() < MAX_DEPTH)
            && random.nextDouble() < (prefersDepth && probability >= 0.5 ? 1 : probability);
    remainingSubqueryCount -= isDrawn ? 1 : 0;
    return isDrawn;
  }

  Fragment createQuery(@Nullable Scope outer, int columnCount) {
    if (drawSubquery(outer, 0.08)) {
      return Fragment.of(
          Kind.QUERY,
          "($) "
              + expressions.pick("UNION", "INTERSECT", "EXCEPT")
              + expressions.pick("", " ALL")
              + " ($)",
          createQuery(outer, columnCount),
          createQuery(outer, columnCount));
    }
    if (drawSubquery(outer, 0.06)) {
      String name = createAlias();
      Fragment definition = createQuery(outer, 2);
      visibleCteNames.push(name);
      Fragment body = createSelect(outer, columnCount, expressions.pick("", "", "DISTINCT "));
      visibleCteNames.pop();
      return Fragment.of(
          Kind.QUERY,
          "WITH " + name + " AS " + expressions.pick("", "MATERIALIZED ") + "($) $",
          definition,
          body);
    }
    return switch (random.nextInt(14)) {
      case 0, 1, 2 -> createGrouping(outer, columnCount);
      case 3 -> createSingleRowQuery(outer, columnCount);
      case 4 ->
          addLimit(
              createSelect(outer, columnCount, ""),
              columnCount,
              expressions.pick(
                  "LIMIT 2", "LIMIT 3 OFFSET 1", "OFFSET 2", "FETCH FIRST 2 ROWS WITH TIES"));
      case 5 -> createSelect(outer, columnCount, "DISTINCT ");
      case 6 ->
          outer == null
              ? createGrouping(null, columnCount)
              : addLimit(
                  createSelect(outer, columnCount, ""),
                  columnCount,
                  "LIMIT abs(" + outer.drawValue(random) + ")");
      case 7 ->
          columnCount == 2
              ? addLimit(createSelect(outer, 2, "DISTINCT ON (1) "), 2, "")
              : createSelect(outer, 1, "");
      default -> createSelect(outer, columnCount, "");
    };
  }

  /** Returns a query with at most one row. */
  Fragment createSingleRowQuery(@Nullable Scope outer, int columnCount) {
    if (random.nextInt(4) == 0) {
      return addLimit(
          createSelect(outer, columnCount, ""),
          columnCount,
          expressions.pick("LIMIT 1", "LIMIT 1", "LIMIT 1 OFFSET 1"));
    }
    if (outer != null && random.nextInt(8) == 0) {
      Source keyed = createTable("keyed", outer);
      return Fragment.of(
          Kind.QUERY,
          "SELECT $ FROM $ WHERE "
              + keyed.scope().drawColumn(random, "id", "")
              + " = "
              + outer.drawValue(random),
          createList(columnCount, () -> expressions.createValue(keyed.scope())),
          keyed.fragment());
    }
    return createAggregation(createSource(outer), columnCount, List.of(), "");
  }

  private Fragment createWrite() {
    Source target = createTable(RandomTables.drawName(random), null);
    Fragment filter = expressions.createPredicate(target.scope());
    if (random.nextBoolean()) {
      return Fragment.of(
          Kind.SYNTAX,
          "UPDATE $ SET y = coalesce($, 0) WHERE $ RETURNING id, y",
          target.fragment(),
          expressions.createValue(target.scope()),
          filter);
    }
    Source other = createTable(RandomTables.drawName(random), null);
    return Fragment.of(
        Kind.SYNTAX,
        "DELETE FROM $ USING $ WHERE $ AND $ RETURNING "
            + target.scope().drawColumn(random, "id", ""),
        target.fragment(),
        other.fragment(),
        expressions.createCorrelation(target.scope(), other.scope()),
        filter);
  }

  private Fragment createSelect(@Nullable Scope outer, int columnCount, String modifier) {
    Source source = createSource(outer);
    Fragment filter = createFilter(source.scope());
    Fragment outputs =
        createList(
            columnCount,
            () ->
                random.nextInt(12) == 0
                    ? expressions.createWindow(source.scope())
                    : expressions.createValue(source.scope()));
    return Fragment.of(
        Kind.QUERY, "SELECT " + modifier + "$ FROM $ WHERE $", outputs, source.fragment(), filter);
  }

  private Fragment createGrouping(@Nullable Scope outer, int columnCount) {
    Source source = createSource(outer);
    List<String> keys =
        Stream.generate(() -> source.scope().drawValue(random))
            .limit(1 + random.nextInt(2))
            .distinct()
            .toList();
    String list = String.join(", ", keys);
    return createAggregation(
        source,
        columnCount,
        keys,
        " GROUP BY "
            + expressions.pick(
                list, list, list, list, "ROLLUP (" + list + ")", "CUBE (" + list + ")"));
  }

  private Fragment createAggregation(
      Source source, int columnCount, List<String> keys, String groupClause) {
    Fragment filter = createFilter(source.scope());
    List<String> values = new ArrayList<>(keys);
    // Subqueries that read this aggregate exercise outer aggregates.
    values.add(expressions.pick("count(", "max(", "sum(") + source.scope().drawValue(random) + ")");
    Scope grouped = new Scope(values, List.of(), source.scope().outer());
    Iterator<Fragment> outputs =
        Stream.concat(
                Stream.of(expressions.createAggregate(source.scope())),
                Stream.generate(() -> expressions.createValue(grouped)))
            .limit(2)
            .toList()
            .iterator();
    Fragment list =
        columnCount == 1 && random.nextInt(4) == 0
            ? Fragment.of(
                Kind.SYNTAX,
                expressions.pick("$ + $", "coalesce($, $)"),
                outputs.next(),
                outputs.next())
            : createList(columnCount, outputs::next);
    Fragment having =
        random.nextInt(5) == 0
            ? expressions.createPredicate(grouped)
            : Fragment.of(Kind.PREDICATE, "true");
    return Fragment.of(
        Kind.QUERY,
        "SELECT $ FROM $ WHERE $" + groupClause + " HAVING $",
        list,
        source.fragment(),
        filter,
        having);
  }

  /** Returns a subquery that raises 21000 or 22012 for some outer rows. */
  private Fragment createFailingValue(Scope scope) {
    Source source = createTable(RandomTables.drawName(random), scope);
    String column = source.scope().drawValue(random);
    String output =
        expressions.pick(
            column,
            "12 / count(" + column + ")",
            "sum(12 / " + column + ")",
            "max(12 / (" + column + " - " + scope.drawValue(random) + "))",
            "DISTINCT " + column);
    return Fragment.of(
        Kind.VALUE,
        "(SELECT " + output + " FROM $ WHERE $ AND $)",
        source.fragment(),
        expressions.createCorrelation(source.scope(), scope),
        createFilter(source.scope()));
  }

  private Fragment createFilter(Scope scope) {
    Fragment correlation =
        scope.outer() == null || random.nextInt(8) == 0
            ? Fragment.of(Kind.PREDICATE, "true")
            : expressions.createCorrelation(scope, scope.drawOuter(random));
    return scope.outer() == null || prefersDepth || random.nextInt(5) < 2
        ? Fragment.of(Kind.PREDICATE, "$ AND $", correlation, expressions.createPredicate(scope))
        : correlation;
  }

  private Source createSource(@Nullable Scope outer) {
    Source left = createPrimary(outer);
    for (int i = 0; i < 2 && random.nextInt(prefersDepth ? 12 : 4) == 0; i++) {
      String kind =
          expressions.pick("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
      boolean isLateral =
          (kind.equals("JOIN") || kind.equals("LEFT JOIN")) && drawSubquery(left.scope(), 0.4);
      Source right =
          isLateral ? createDerived("LATERAL ", left.scope(), outer) : createPrimary(outer);
      Scope scope = left.scope().merge(right.scope());
      Fragment condition =
          kind.equals("FULL JOIN")
              ? Fragment.of(
                  Kind.PREDICATE,
                  left.scope().drawValue(random) + " = " + right.scope().drawValue(random))
              : isLateral && random.nextBoolean()
                  ? Fragment.of(Kind.PREDICATE, "true")
                  : expressions.createCorrelation(right.scope(), left.scope());
      if (random.nextInt(3) == 0) {
        condition =
            Fragment.of(Kind.PREDICATE, "$ AND $", condition, expressions.createPredicate(scope));
      }
      left =
          new Source(
              Fragment.of(
                  Kind.SOURCE,
                  "$ " + kind + " $ ON $",
                  left.fragment(),
                  right.fragment(),
                  condition),
              scope);
    }
    return left;
  }

  private Source createPrimary(@Nullable Scope outer) {
    if (remainingRecursionCount > 0 && random.nextInt(5) < remainingRecursionCount) {
      remainingRecursionCount--;
      return createRecursion(outer);
    }
    if (!visibleCteNames.isEmpty() && random.nextInt(3) > 0) {
      return createPair(Fragment.of(Kind.SYNTAX, visibleCteNames.element()), outer);
    }
    if (drawSubquery(outer, 0.1)) {
      return createDerived("", outer, outer);
    }
    if (outer != null && random.nextInt(25) == 0) {
      return createPair(
          Fragment.of(
              Kind.SYNTAX,
              expressions
                  .pick(
                      "(VALUES (%s, 1), (2, %s), (NULL, 3))",
                      "(SELECT g, g %% 2 FROM generate_series(least(%s, 3)::integer, least(%s, 5)::integer) g)")
                  .formatted(outer.drawValue(random), outer.drawValue(random))),
          outer);
    }
    return createTable(RandomTables.drawName(random), outer);
  }

  /**
   * Returns a recursion of two steps, each of which joins the work table and may run subqueries.
   */
  private Source createRecursion(@Nullable Scope outer) {
    String name = createAlias();
    Fragment initial = addLimit(createSelect(outer, 2, ""), 2, "LIMIT 4");
    Scope workTable = new Scope(List.of(name + ".a", name + ".b"), List.of(), outer);
    Source joined =
        drawSubquery(workTable, 0.3)
            ? createDerived("LATERAL ", workTable, outer)
            : createPrimary(outer);
    Scope scope = workTable.merge(joined.scope());
    String template =
        "(WITH RECURSIVE @(a, b, depth) AS (SELECT a::bigint, b::bigint, 0 FROM ($) initial(a, b) UNION "
            + expressions.pick("", "ALL ")
            + "SELECT "
            + expressions.pick("", "", "DISTINCT ")
            + "($)::bigint, ($)::bigint, depth + 1 FROM @ "
            + expressions.pick("", "LEFT ")
            + "JOIN $ ON $ WHERE depth < 2 AND $) SELECT a, b FROM @)";
    return createPair(
        Fragment.of(
            Kind.SYNTAX,
            template.replace("@", name),
            initial,
            expressions.createValue(scope),
            random.nextInt(8) == 0
                ? expressions.createWindow(scope)
                : expressions.createValue(scope),
            joined.fragment(),
            expressions.createCorrelation(joined.scope(), workTable),
            createFilter(scope)),
        outer);
  }

  private Source createTable(String name, @Nullable Scope outer) {
    String alias = createAlias();
    return new Source(
        Fragment.of(Kind.SOURCE, name + " " + alias),
        new Scope(
            Stream.of(".id", ".k", ".k", ".x", ".x", ".y").map(alias::concat).toList(),
            List.of(alias),
            outer));
  }

  private Source createDerived(String prefix, @Nullable Scope visible, @Nullable Scope outer) {
    return createPair(Fragment.of(Kind.SYNTAX, prefix + "($)", createQuery(visible, 2)), outer);
  }

  private Source createPair(Fragment relation, @Nullable Scope outer) {
    String alias = createAlias();
    return new Source(
        Fragment.of(Kind.SOURCE, "$ " + alias + "(a, b)", relation),
        new Scope(List.of(alias + ".a", alias + ".b"), List.of(), outer));
  }

  private Fragment addLimit(Fragment query, int columnCount, String limit) {
    String order =
        IntStream.rangeClosed(1, columnCount)
            .mapToObj(column -> column + expressions.pickDirection())
            .collect(Collectors.joining(", "));
    return Fragment.of(Kind.QUERY, "$ ORDER BY " + order + " " + limit, query);
  }

  private static Fragment createList(int count, Supplier<Fragment> items) {
    return new Fragment(
        Kind.SYNTAX,
        String.join(", ", Collections.nCopies(count, "$")),
        Stream.generate(items).limit(count).toList());
  }

  private String createAlias() {
    return "t" + ++aliasCount;
  }
}

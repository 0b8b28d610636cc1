package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.WindowDefinition;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one query level collects while its clauses are bound. */
final class Block {
  final Grouping grouping;
  final WindowCalls windows;
  final SetCalls setCalls;

  /** The set-returning calls in GROUP BY, which are expanded below the aggregation. */
  final SetCalls groupingSetCalls;

  /**
   * For each FROM item that is not a join, by its name, a value that is NULL only where an outer
   * join supplies no row.
   */
  final Map<List<Expression>, Expression> rowPresence = new HashMap<>();

  /**
   * By the fields of a FROM item, the columns that it has gained since the enclosing view was
   * created.
   */
  final IdentityHashMap<List<Namespace.Field>, List<Column>> addedColumns = new IdentityHashMap<>();

  /**
   * For the fields of each table or view, the names that they and the added columns have in the
   * catalog.
   */
  final IdentityHashMap<List<Namespace.Field>, List<String>> currentNames = new IdentityHashMap<>();

  Clause clause = Clause.FROM;

  /**
   * Whether the arguments of an aggregate are being bound, which read input rows instead of groups.
   */
  boolean isInAggregate;

  /** Whether this is a SELECT without FROM or a call in FROM, or VALUES is being bound. */
  boolean lacksFromClause;

  /** The failure to raise if a set-returning call gives such a SELECT several rows. */
  @Nullable SqlException multipleRowFailure;

  /** Whether the FROM clause can extend a row with NULLs. */
  boolean hasOuterJoin;

  /**
   * The order of the FROM clause, if that is a single ordered query. Results and order-sensitive
   * calls keep it, as in PostgreSQL.
   */
  List<SortKey> inputOrder = List.of();

  /** The order of a system table in the FROM clause, which also holds across joins. */
  List<SortKey> catalogOrder = List.of();

  Map<String, WindowDefinition> namedWindows = Map.of();

  /**
   * The windows of the calls so far, in a pass that {@linkplain Parameters#isOrderedInference binds
   * them last}.
   */
  final List<WindowDefinition> unboundWindows = new ArrayList<>();

  Block(BindingContext context) {
    grouping = new Grouping(context);
    windows = new WindowCalls(context);
    setCalls = new SetCalls(context);
    groupingSetCalls = new SetCalls(context);
  }

  /** Returns whether the expression that is being bound is evaluated above the aggregation. */
  boolean readsGroups() {
    return clause.allowsAggregates() && !isInAggregate;
  }
}

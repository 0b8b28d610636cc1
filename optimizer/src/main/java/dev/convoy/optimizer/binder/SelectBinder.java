package dev.convoy.optimizer.binder;

import com.google.common.math.LongMath;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.SortItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT: first all its clauses, since any of them can add aggregates, and then it builds
 * the plan from the bottom.
 */
final class SelectBinder {
  private static final Constant NO_LIMIT = new Constant(SqlType.BIGINT, null);

  private final Scope scope;
  private final BindingContext context;
  private final Block block;
  private final PlanBuilder builder;
  private final SelectList items;

  private SelectBinder(Scope scope, PlanNode input, List<SelectItem> items) {
    this.scope = scope;
    this.context = scope.context();
    this.block = scope.block();
    this.builder = new PlanBuilder(context, input);
    this.items = new SelectList(scope, items);
  }

  /**
   * Binds {@code select}, the body of {@code query}. An existence test evaluates no clause that
   * cannot make the result empty.
   */
  static Relation bindSelect(
      Scope scope, Query.Select select, Query query, QueryBinder.Usage usage) {
    if (select.from().isEmpty()
        && select.items().stream().anyMatch(item -> item.term().equals(new Term.Star(List.of())))) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
    }
    FromBinder.Source source = new FromBinder(scope).bindItems(null, select.from());
    scope.block().inputOrder =
        source.order().isEmpty() ? scope.block().catalogOrder : source.order();
    scope.block().namedWindows = select.windows();
    scope.block().lacksFromClause = select.from().isEmpty();
    return new SelectBinder(scope.withNamespace(source.namespace()), source.plan(), select.items())
        .bindClauses(select, query, usage);
  }

  /** Applies the ORDER BY and LIMIT of {@code query} to its bound body. */
  static Relation orderRelation(Scope scope, Relation body, Query query) {
    if (query.orderBy().isEmpty() && query.limit() == null && query.offset() == null) {
      return body;
    }
    List<SelectItem> allColumns = List.of(new SelectItem(new Term.Star(List.of()), null));
    Query.Select select =
        new Query.Select(
            false, List.of(), allColumns, List.of(), null, List.of(), false, null, Map.of());
    return new SelectBinder(
            scope.withNamespace(Namespace.createTable(null, body.names(), body.getColumns())),
            body.plan(),
            allColumns)
        .bindClauses(select, query, QueryBinder.Usage.COMPUTED);
  }

  private Relation bindClauses(Query.Select select, Query query, QueryBinder.Usage usage) {
    boolean isPrinted = usage != QueryBinder.Usage.COMPUTED && !select.isDistinct();
    if (context.parameters.isOrderedInference()) {
      return inferParameterTypes(select, query, isPrinted);
    }
    Expression where = scope.enterClause(Clause.WHERE).bindCondition("WHERE", select.where());
    builder.addFilter(where);
    if (!select.groupBy().isEmpty() || select.having() != null) {
      block.clause = Clause.GROUP_BY;
      List<Set<Column>> sets =
          GroupingSets.expandItems(select.groupBy(), term -> items.bindGroupingKey(term, builder));
      sets.forEach(set -> set.forEach(key -> BoxedValues.checkComparable(key.type())));
      block.grouping.setSets(select.isGroupByDistinct() ? sets.stream().distinct().toList() : sets);
      if (sets.size() > 1) {
        block.grouping.keys.rejectRespelledKeys();
      }
    }
    Expression having = scope.enterClause(Clause.HAVING).bindCondition("HAVING", select.having());
    block.clause = Clause.SELECT;
    int itemCount = items.bindValues(isPrinted).size();
    List<Integer> orderIndexes =
        query.orderBy().stream().map(item -> items.bindSortKey("ORDER BY", item.term())).toList();
    List<Integer> distinctOnIndexes =
        select.distinctOn().stream().map(term -> items.bindSortKey("DISTINCT ON", term)).toList();
    List<Expression> values = new ArrayList<>(items.getAllValues());
    for (int index = 0; index < values.size(); index++) {
      if (orderIndexes.contains(index)
          || distinctOnIndexes.contains(index)
          || (select.isDistinct() && distinctOnIndexes.isEmpty())) {
        BoxedValues.checkComparable(values.get(index).type());
      }
    }
    Expression count = bindRowCount("LIMIT", query.limit());
    Expression offset = bindRowCount("OFFSET", query.offset());
    if (block.multipleRowFailure != null
        && !(block.setCalls.isEmpty() && select.groupBy().isEmpty())) {
      throw block.multipleRowFailure;
    }

    if (block.grouping.isAggregated()) {
      block.groupingSetCalls.addToPlan(builder, null);
      block.grouping.addToPlan(
          builder,
          ImmutableLists.concatenate(values, List.of(having)),
          ImmutableLists.concatenate(block.windows.getInputs(), block.setCalls.getInputs()),
          select.isDistinct() && distinctOnIndexes.isEmpty()
              ? values
              : Stream.concat(orderIndexes.stream(), distinctOnIndexes.stream())
                  .map(values::get)
                  .toList());
      builder.addFilter(having);
    }
    boolean keepsFirstRow =
        count instanceof Constant(_, Object limit)
            && (limit == null || (Long) limit > 0)
            && offset.equals(NO_LIMIT);
    if (usage == QueryBinder.Usage.EXISTENCE_TEST && keepsFirstRow && block.setCalls.isEmpty()) {
      return new Relation(builder.getPlan(), List.of(), List.of(), List.of());
    }
    block.windows.addToPlan(builder, block.grouping.isAggregated() ? List.of() : block.inputOrder);
    // As in PostgreSQL, DISTINCT ON chooses its rows before their sets are expanded, unless a key
    // reads a set.
    boolean expandsAfterDistinct =
        !distinctOnIndexes.isEmpty()
            && !orderIndexes.isEmpty()
            && !block.setCalls.isReadBy(
                Stream.concat(orderIndexes.stream(), distinctOnIndexes.stream())
                    .map(values::get)
                    .toList());
    if (!expandsAfterDistinct) {
      block.setCalls.addToPlan(builder, null);
    }
    List<SortKey> order = new ArrayList<>();
    for (int position = 0; position < orderIndexes.size(); position++) {
      SortItem item = query.orderBy().get(position);
      Column column = computeValue(values, orderIndexes.get(position));
      if (order.stream().noneMatch(key -> key.column().equals(column))) {
        order.add(new SortKey(column, item.isDescending(), item.isNullsFirst()));
      }
    }
    if (!block.setCalls.isEmpty() && values.stream().anyMatch(Expressions::hasSideEffect)) {
      throw SideEffects.createFailure("beside a set-returning function");
    }
    // PostgreSQL also makes the calls of the rows that DISTINCT ON and OFFSET skip.
    boolean skipsRows = !distinctOnIndexes.isEmpty() || !offset.equals(NO_LIMIT);
    for (int index = 0; skipsRows && index < itemCount; index++) {
      if (Expressions.hasSideEffect(values.get(index))
          || (context.sideEffectCount > 0
              && context.deferredValues.containsVolatileValue(values.get(index)))) {
        if (!distinctOnIndexes.isEmpty() && !order.isEmpty()) {
          throw SideEffects.createFailure("beside DISTINCT ON with ORDER BY");
        }
        var _ = computeValue(values, index);
      }
    }
    if (!distinctOnIndexes.isEmpty()) {
      addDistinctOn(
          distinctOnIndexes.stream().map(index -> computeValue(values, index)).distinct().toList(),
          order);
    } else if (select.isDistinct()) {
      if (values.size() > itemCount) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
      builder.addDistinct(
          IntStream.range(0, itemCount).mapToObj(index -> computeValue(values, index)).toList());
    } else if (order.isEmpty() && !block.grouping.isAggregated()) {
      order.addAll(block.inputOrder);
    }
    if (expandsAfterDistinct) {
      block.setCalls.addToPlan(builder, null);
    }
    if (context.hasSequenceCall && !query.withTies()) {
      orderSequenceCalls(values.subList(0, itemCount), List.copyOf(order), count, offset);
    }
    addLimit(List.copyOf(order), count, offset, query.withTies());
    // The remaining items are evaluated above the limit, so that their subqueries run only for the
    // rows returned.
    // PostgreSQL evaluates subqueries below a sort, and the other calls above it.
    boolean ordersSubqueries =
        usage == QueryBinder.Usage.PRINTED
            && context.isOutermostQuery()
            && query.orderBy().isEmpty()
            && !skipsRows;
    List<Expression> prepared =
        ordersSubqueries
            ? builder.prepareResults(values.subList(0, itemCount))
            : builder.prepareExpressions(values.subList(0, itemCount));
    List<Expression> results =
        IntStream.range(0, itemCount)
            .mapToObj(index -> items.restoreCast(index, prepared.get(index)))
            .toList();
    return new Relation(builder.getPlan(), items.getNames(), results, List.copyOf(order));
  }

  /** Binds the clauses in PostgreSQL's order. Only the names and types of the result are valid. */
  private Relation inferParameterTypes(Query.Select select, Query query, boolean isPrinted) {
    block.clause = Clause.SELECT;
    List<Expression> values = items.bindValues(isPrinted);
    var _ = scope.enterClause(Clause.WHERE).bindCondition("WHERE", select.where());
    var _ = scope.enterClause(Clause.HAVING).bindCondition("HAVING", select.having());
    block.clause = Clause.SELECT;
    query.orderBy().forEach(item -> items.bindSortKey("ORDER BY", item.term()));
    block.clause = Clause.GROUP_BY;
    var _ =
        GroupingSets.expandItems(select.groupBy(), term -> items.bindGroupingKey(term, builder));
    block.clause = Clause.SELECT;
    select.distinctOn().forEach(term -> items.bindSortKey("DISTINCT ON", term));
    var _ = bindRowCount("OFFSET", query.offset());
    var _ = bindRowCount("LIMIT", query.limit());
    new WindowBinder(scope, new ExpressionBinder(scope)).inferParameterTypes();
    return new Relation(
        builder.getPlan(),
        items.getNames(),
        values.stream()
            .map(
                value ->
                    value.type().kind() == TypeKind.UNKNOWN
                        ? value
                        : new Constant(value.type(), null))
            .toList(),
        List.of());
  }

  /**
   * Makes the select list call its sequences in {@code order}, whether or not the consumer observes
   * it. As in PostgreSQL, the rows that a constant {@code offset} skips make their calls too.
   */
  private void orderSequenceCalls(
      List<Expression> values, List<SortKey> order, Expression count, Expression offset) {
    List<Integer> indexes =
        IntStream.range(0, values.size())
            .filter(index -> context.deferredValues.containsSequenceCall(values.get(index)))
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      return;
    }
    long skippedCount = offset instanceof Constant(_, Long rowCount) ? rowCount : 0;
    long returnedCount = count instanceof Constant(_, Long rowCount) ? rowCount : Long.MAX_VALUE;
    if (skippedCount > 0 && returnedCount > 0 && count instanceof Constant) {
      builder.setPlan(
          Relation.createFirstRows(
              builder.getPlan(), order, LongMath.saturatedAdd(skippedCount, returnedCount)));
      indexes.forEach(index -> computeValue(values, index));
    } else if (!order.isEmpty() && count.equals(NO_LIMIT) && offset.equals(NO_LIMIT)) {
      builder.setPlan(Relation.createFirstRows(builder.getPlan(), order, Long.MAX_VALUE));
    }
  }

  /** Replaces {@code values[index]} by a column that holds it. */
  private Column computeValue(List<Expression> values, int index) {
    Column column = builder.computeColumn(values.get(index));
    values.set(index, column);
    return column;
  }

  private void addDistinctOn(List<Column> keys, List<SortKey> order) {
    List<Column> leadingColumns = order.stream().limit(keys.size()).map(SortKey::column).toList();
    if (!keys.containsAll(leadingColumns)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    List<SortKey> orderWithinKey =
        new ArrayList<>(order.subList(leadingColumns.size(), order.size()));
    if (!block.grouping.isAggregated()) {
      List<Column> sortedColumns = order.stream().map(SortKey::column).toList();
      block.inputOrder.stream()
          .filter(key -> !sortedColumns.contains(key.column()))
          .forEach(orderWithinKey::add);
    }
    builder.setPlan(new TopNPerKey(builder.getPlan(), keys, List.copyOf(orderWithinKey), 1));
  }

  private Expression bindRowCount(String clause, @Nullable Term term) {
    if (term == null) {
      return NO_LIMIT;
    }
    Expression value =
        context.coerceArgument(
            clause, scope.enterClause(Clause.LIMIT).bindTerm(term), SqlType.BIGINT);
    QueryBinder.rejectOwnColumns(scope, clause, value);
    return value;
  }

  private void addLimit(
      List<SortKey> order, Expression count, Expression offset, boolean withTies) {
    if (count.equals(NO_LIMIT) && offset.equals(NO_LIMIT)) {
      return;
    }
    if (isDirectRowCount(count) && isDirectRowCount(offset)) {
      builder.setPlan(new Limit(builder.getPlan(), order, count, offset, withTies));
      return;
    }
    // One row supplies the values, and the Limit reads them as outer columns.
    PlanBuilder counts = PlanBuilder.createSingleRow(context);
    Limit limit =
        new Limit(
            builder.getPlan(),
            order,
            count instanceof Constant ? count : counts.computeColumn(count),
            offset instanceof Constant ? offset : counts.computeColumn(offset),
            withTies);
    builder.setPlan(
        new Apply(JoinKind.INNER, counts.getPlan(), limit, Constant.TRUE, null, Constant.TRUE));
  }

  /** Returns whether {@code value} is a constant or a function of outer columns. */
  private boolean isDirectRowCount(Expression value) {
    return value instanceof Constant
        || (!Expressions.getColumns(value).isEmpty()
            && !Expressions.isVolatile(value)
            && !context.deferredValues.containsDeferredValue(value));
  }
}

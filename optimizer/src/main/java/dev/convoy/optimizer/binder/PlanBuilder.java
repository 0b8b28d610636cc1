package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Extends a plan upward, and adds the Apply or Project of each deferred value below the first
 * operator that reads it.
 */
final class PlanBuilder {

  private final BindingContext context;
  private final Set<Column> columns = new LinkedHashSet<>();
  private final List<Assignment> unprojected = new ArrayList<>();
  private final Map<Expression, Column> computedColumns = new HashMap<>();
  private PlanNode plan;

  /** The results of the subqueries that must run between the sequence calls around them. */
  private Set<Column> orderedResults = Set.of();

  PlanBuilder(BindingContext context, PlanNode plan) {
    this.context = context;
    this.plan = plan;
    columns.addAll(plan.getOutputColumns());
  }

  static PlanBuilder createSingleRow(BindingContext context) {
    // Plans are trees by identity, so each gets its own leaf.
    return new PlanBuilder(context, new Values(List.of(), List.of(List.of())));
  }

  PlanNode getPlan() {
    if (!unprojected.isEmpty()) {
      List<Assignment> assignments = new ArrayList<>();
      plan.getOutputColumns().forEach(column -> assignments.add(new Assignment(column, column)));
      assignments.addAll(unprojected);
      unprojected.clear();
      plan = new Project(plan, List.copyOf(assignments));
    }
    return plan;
  }

  /** Replaces the plan by {@code operator}, which is built on {@link #getPlan}. */
  void setPlan(PlanNode operator) {
    plan = operator;
    columns.clear();
    columns.addAll(operator.getOutputColumns());
    computedColumns.values().retainAll(columns);
  }

  boolean containsColumn(Column column) {
    return columns.contains(column);
  }

  /**
   * Returns a column of the plan that holds {@code value}. Equal expressions get the same column
   * unless they are volatile.
   */
  Column computeColumn(Expression value) {
    Column column = computedColumns.get(value);
    if (column == null) {
      Expression prepared = prepareExpression(context.resolveUnknown(value));
      if (prepared instanceof Column existing && columns.contains(existing)) {
        return existing;
      }
      column =
          context.ids.createColumn(
              prepared instanceof Column outer ? outer.name() : "expr", prepared.type());
      defineColumn(column, prepared);
      if (!Expressions.isVolatile(value)) {
        computedColumns.put(value, column);
      }
    }
    return new DomainValues(context).copyDomain(column, value);
  }

  List<Column> computeColumns(List<? extends Expression> values) {
    return values.stream().map(this::computeColumn).toList();
  }

  List<SortKey> computeSortKeys(List<Ordering> orderings) {
    return orderings.stream()
        .map(
            ordering ->
                new SortKey(
                    computeColumn(ordering.value()),
                    ordering.isDescending(),
                    ordering.isNullsFirst()))
        .toList();
  }

  /** Adds {@code column} with the value of a prepared expression. */
  void defineColumn(Column column, Expression prepared) {
    Set<Column> readColumns = Expressions.getColumns(prepared);
    if (unprojected.stream().anyMatch(assignment -> readColumns.contains(assignment.column()))) {
      getPlan();
    }
    unprojected.add(new Assignment(column, prepared));
    columns.add(column);
  }

  /**
   * Filters by the conjuncts without subqueries first, then by each other conjunct, so that a
   * subquery sees only the rows left.
   */
  void addFilter(Expression predicate) {
    Map<Boolean, List<Expression>> conjuncts =
        SideEffects.listGuardedConjuncts(predicate).stream()
            .collect(Collectors.partitioningBy(this::isIncomplete));
    List<Expression> complete = requireNonNull(conjuncts.get(false));
    if (!complete.isEmpty()) {
      plan = new Filter(getPlan(), Expressions.createConjunction(complete));
    }
    List<Expression> incomplete = requireNonNull(conjuncts.get(true));
    List<List<Column>> reusedValues = findReusedValues(incomplete);
    for (int index = 0; index < incomplete.size(); index++) {
      prepareAll(reusedValues.get(index), Constant.TRUE);
      Expression prepared = prepareExpression(incomplete.get(index));
      plan = new Filter(getPlan(), prepared);
    }
  }

  /** Keeps one row for each value of {@code keys}, and only those columns. */
  void addDistinct(List<Column> keys) {
    setPlan(
        keys.isEmpty()
            ? new Limit(
                getPlan(),
                List.of(),
                new Constant(SqlType.BIGINT, 1L),
                new Constant(SqlType.BIGINT, null),
                false)
            : new Aggregate(getPlan(), keys.stream().distinct().toList(), List.of(), false));
  }

  /**
   * Returns whether {@code expression} reads a deferred value that the plan does not produce yet.
   */
  private boolean isIncomplete(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node ->
            node instanceof Column column
                && context.deferredValues.findSource(column) != null
                && !columns.contains(column));
  }

  /**
   * Adds the deferred values that {@code expression} reads. Returns an equivalent expression over
   * the plan's columns, with the same domain.
   */
  Expression prepareExpression(Expression expression) {
    return new DomainValues(context).copyDomain(prepare(expression, Constant.TRUE), expression);
  }

  /** As {@link #prepareExpression}, and keeps the order of the sequence calls in {@code values}. */
  List<Expression> prepareExpressions(List<Expression> values) {
    return computeEarlierCalls(values, Constant.TRUE).stream()
        .map(this::prepareExpression)
        .toList();
  }

  /**
   * As {@link #prepareExpressions}, for {@code values} that the statement returns or writes. If the
   * plan has at most one row, simple uncorrelated subqueries keep their order too.
   */
  List<Expression> prepareResults(List<Expression> values) {
    orderedResults = findOrderedResults(values);
    context.orderedSubqueryResults.addAll(orderedResults);
    List<Expression> prepared = prepareExpressions(values);
    orderedResults = Set.of();
    return prepared;
  }

  /**
   * Returns no column unless all subqueries with sequence calls can be ordered. Any subquery can
   * fail, so it is ordered too before a setval, which no rollback undoes.
   */
  private Set<Column> findOrderedResults(List<Expression> values) {
    if (!context.hasSequenceCall) {
      return Set.of();
    }
    DeferredValues deferredValues = context.deferredValues;
    int setvalIndex = findLastIndex(values, Expressions::setsSequence);
    Set<Column> results = new HashSet<>();
    List<PlanNode> queries = new ArrayList<>(List.of(plan));
    for (int index = 0; index < values.size(); index++) {
      boolean precedesSetval = index < setvalIndex && !Expressions.setsSequence(values.get(index));
      for (Column column : deferredValues.getMissingColumns(values.get(index), columns)) {
        if (!(deferredValues.findSource(column)
            instanceof DeferredValue.Subplan(PlanNode subplan, Mark mark))) {
          continue;
        }
        boolean usesSequence = SequenceOrder.usesSequence(subplan);
        boolean isCorrelated = context.properties.isCorrelated(subplan);
        // The first reader of a WITH query makes its calls.
        if ((usesSequence && (mark != null || isCorrelated))
            || GuardedSequenceCalls.containsNode(subplan, SpoolScan.class)) {
          return Set.of();
        }
        queries.add(subplan);
        if ((usesSequence || precedesSetval) && !isCorrelated) {
          results.add(column);
        }
      }
    }
    boolean hasSetval =
        setvalIndex >= 0 || queries.stream().anyMatch(SequencePipeline::setsSequence);
    if (!queries.stream().allMatch(query -> SequenceOrder.hasSimpleCalls(query, hasSetval))) {
      return Set.of();
    }
    // A call that reads no outer column would be computed once for all outer rows.
    return !results.isEmpty()
            && GuardedSequenceCalls.isSingleEvaluation(context, plan)
            && columns.containsAll(deferredValues.getBaseColumns(values))
        ? results
        : Set.of();
  }

  /**
   * As {@link #prepareExpression}, for an expression that is evaluated only where {@code guard} is
   * true.
   */
  private Expression prepare(Expression expression, Expression guard) {
    if (!isIncomplete(expression)) {
      return expression;
    }
    return switch (expression) {
      case Column column -> {
        addDeferredValue(column, guard);
        yield column;
      }
      case Case(List<Expression> operands) -> prepareCase(operands, guard);
      case Coalesce _ -> prepareSequence(expression, guard, IsNull::new, this::isIncomplete);
      // PostgreSQL does not promise this order, but follows it, and queries rely on it to avoid
      // errors.
      case And _ ->
          prepareSequence(
              expression,
              guard,
              operand -> new Coalesce(List.of(operand, Constant.TRUE)),
              this::needsGuard);
      case Or _ -> prepareSequence(expression, guard, PlanBuilder::createNotTrue, this::needsGuard);
      default -> {
        List<Expression> operands = expression.getOperands();
        List<Expression> ordered = computeEarlierCalls(operands, guard);
        findReusedValues(ordered).forEach(values -> prepareAll(values, guard));
        yield expression.withOperands(prepareAll(ordered, guard));
      }
    };
  }

  private boolean needsGuard(Expression operand) {
    return context.deferredValues.containsFailingValue(operand)
        || (context.sequenceChangeCount > 0
            && context.deferredValues.containsVolatileValue(operand));
  }

  /**
   * A deferred value is computed below the operator that reads it, and so is its guard. If either
   * calls a sequence, the earlier {@code values} that do are replaced by columns, which are
   * computed before it.
   */
  private List<Expression> computeEarlierCalls(List<Expression> values, Expression guard) {
    int lastIndex =
        context.hasSequenceCall
            ? findLastIndex(values, value -> lacksSequenceCall(value) || hasCallInGuard(value))
            : -1;
    if (lastIndex <= 0) {
      return values;
    }
    List<Expression> ordered = new ArrayList<>(values);
    List<List<Column>> reusedValues = findReusedValues(values);
    for (int index = 0; index < lastIndex; index++) {
      Expression value = values.get(index);
      if (context.deferredValues.containsSequenceCall(value) || lacksSequenceCall(value)) {
        prepareAll(reusedValues.get(index), guard);
        ordered.set(
            index,
            new DomainValues(context)
                .copyDomain(makeRepeatable(prepare(value, guard), guard), value));
      }
    }
    return ordered;
  }

  private boolean hasCallInGuard(Expression value) {
    return Expressions.containsMatch(
        value,
        part ->
            isConditional(part)
                && part
                    .getOperands()
                    .subList(0, Math.max(0, findLastIndex(part.getOperands(), this::isIncomplete)))
                    .stream()
                    .anyMatch(context.deferredValues::dependsOnSequence));
  }

  /** Returns whether {@code expression} evaluates its operands in order, and only as needed. */
  static boolean isConditional(Expression expression) {
    return expression instanceof Case
        || expression instanceof Coalesce
        || expression instanceof And
        || expression instanceof Or;
  }

  private boolean lacksSequenceCall(Expression value) {
    return context.deferredValues.getMissingColumns(value, columns).stream()
        .anyMatch(
            column ->
                orderedResults.contains(column)
                    || context.deferredValues.containsSequenceCall(column));
  }

  private List<Expression> prepareAll(List<? extends Expression> values, Expression guard) {
    return values.stream().map(value -> prepare(value, guard)).toList();
  }

  /**
   * Returns, for each operand, the missing deferred values that it is the first of several operands
   * to read. A value is added once, so its guard must hold for the rows of all readers, not only
   * for those that reach it inside the first.
   */
  private List<List<Column>> findReusedValues(List<Expression> operands) {
    List<List<Column>> reusedValues = new ArrayList<>();
    Map<Column, Integer> firstReaderIndexes = new HashMap<>();
    for (Expression operand : operands) {
      for (Column column : context.deferredValues.getMissingColumns(operand, columns)) {
        Integer firstIndex = firstReaderIndexes.putIfAbsent(column, reusedValues.size());
        if (firstIndex != null) {
          reusedValues.get(firstIndex).add(column);
        }
      }
      reusedValues.add(new ArrayList<>());
    }
    return reusedValues;
  }

  private Expression prepareCase(List<Expression> operands, Expression guard) {
    int lastIndex = findLastIndex(operands, this::isIncomplete);
    List<Expression> prepared = new ArrayList<>(operands);
    List<Expression> conditions = new ArrayList<>(List.of(guard));
    List<List<Column>> reusedValues = findReusedValues(operands);
    for (int index = 0; index <= lastIndex; index += 2) {
      Expression operandGuard = createGuard(conditions);
      prepareAll(reusedValues.get(index), operandGuard);
      prepared.set(index, prepare(operands.get(index), operandGuard));
      if (index < lastIndex) {
        Expression condition = makeRepeatable(prepared.get(index), operandGuard);
        prepared.set(index, condition);
        prepareAll(reusedValues.get(index + 1), operandGuard);
        prepared.set(
            index + 1,
            prepare(operands.get(index + 1), createGuard(List.of(operandGuard, condition))));
        conditions.add(createNotTrue(condition));
      }
    }
    return new Case(List.copyOf(prepared));
  }

  /**
   * Prepares operands of which each is evaluated only if {@code continuation} of every earlier one
   * is true.
   */
  private Expression prepareSequence(
      Expression expression,
      Expression guard,
      UnaryOperator<Expression> continuation,
      Predicate<Expression> needsGuard) {
    List<Expression> prepared = new ArrayList<>(expression.getOperands());
    int lastIndex = findLastIndex(prepared, needsGuard);
    List<Expression> conditions = new ArrayList<>(List.of(guard));
    List<List<Column>> reusedValues = findReusedValues(prepared);
    for (int index = 0; index < prepared.size(); index++) {
      Expression operandGuard = index <= lastIndex ? createGuard(conditions) : guard;
      prepareAll(reusedValues.get(index), operandGuard);
      prepared.set(index, prepare(prepared.get(index), operandGuard));
      if (index < lastIndex) {
        prepared.set(index, makeRepeatable(prepared.get(index), operandGuard));
        conditions.add(continuation.apply(prepared.get(index)));
      }
    }
    return expression.withOperands(List.copyOf(prepared));
  }

  private static int findLastIndex(List<Expression> operands, Predicate<Expression> predicate) {
    int index = operands.size() - 1;
    while (index >= 0 && !predicate.test(operands.get(index))) {
      index--;
    }
    return index;
  }

  static Expression createNotTrue(Expression condition) {
    return new Not(new Coalesce(List.of(condition, Constant.FALSE)));
  }

  /**
   * Returns a guard that is true if all {@code conditions} are. Unlike AND, a CASE fixes the order
   * of their evaluation.
   */
  private static Expression createGuard(List<Expression> conditions) {
    List<Expression> remaining =
        conditions.stream().filter(condition -> !condition.equals(Constant.TRUE)).toList();
    if (remaining.size() <= 1) {
      return remaining.isEmpty() ? Constant.TRUE : remaining.getFirst();
    }
    List<Expression> operands = new ArrayList<>();
    for (Expression condition : remaining.subList(0, remaining.size() - 1)) {
      operands.add(createNotTrue(condition));
      operands.add(Constant.FALSE);
    }
    operands.add(remaining.getLast());
    return new Case(List.copyOf(operands));
  }

  /**
   * Returns {@code value} where {@code guard} is true, and NULL without evaluating it elsewhere.
   */
  static Expression createGuarded(Expression guard, Expression value) {
    return guard.equals(Constant.TRUE)
        ? value
        : new Case(List.of(guard, value, new Constant(value.type(), null)));
  }

  /**
   * A condition is evaluated once for the guard and once for the result, so a volatile one is
   * stored in a column.
   */
  private Expression makeRepeatable(Expression value, Expression guard) {
    return Expressions.isVolatile(value) ? computeColumn(createGuarded(guard, value)) : value;
  }

  private void addDeferredValue(Column column, Expression guard) {
    switch (requireNonNull(context.deferredValues.findSource(column))) {
      case DeferredValue.Shared(Expression expression) ->
          defineColumn(column, createGuarded(guard, prepare(expression, guard)));
      case DeferredValue.Subplan(PlanNode subplan, Mark mark) -> {
        context
            .properties
            .getFreeColumns(subplan)
            .forEach(outerColumn -> prepare(outerColumn, guard));
        Mark preparedMark =
            mark == null ? null : new Mark(mark.output(), prepareTest(mark.test(), subplan, guard));
        Expression guardColumn = guard.equals(Constant.TRUE) ? guard : computeColumn(guard);
        plan =
            new Apply(
                mark == null ? JoinKind.SINGLE : JoinKind.MARK,
                getPlan(),
                subplan,
                Constant.TRUE,
                preparedMark,
                guardColumn);
        columns.addAll(mark == null ? subplan.getOutputColumns() : List.of(column));
        if (orderedResults.contains(column)) {
          // The later calls then wait for the subquery.
          plan =
              new Filter(
                  plan,
                  SideEffects.createReadCondition(
                      context, List.of(createGuarded(guardColumn, column))));
        }
      }
    }
  }

  /**
   * Prepares the parts of a mark's test that do not read the subquery, since no guard can read the
   * subquery's columns.
   */
  private Expression prepareTest(Expression test, PlanNode subplan, Expression guard) {
    if (Collections.disjoint(Expressions.getColumns(test), subplan.getOutputColumns())) {
      return prepare(test, guard);
    }
    return test.withOperands(
        test.getOperands().stream().map(operand -> prepareTest(operand, subplan, guard)).toList());
  }
}

package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The aggregation of one block. */
final class Grouping {
  /** An aggregate call over expressions of the input. */
  record Invocation(
      String name,
      List<Expression> arguments,
      boolean isDistinct,
      Expression filter,
      List<Ordering> order) {}

  private final BindingContext context;

  final GroupingKeys keys;
  private final Map<Column, Invocation> aggregates = new LinkedHashMap<>();
  private final Map<Column, List<Column>> groupingCalls = new LinkedHashMap<>();

  private boolean hasGroupingClause;

  Grouping(BindingContext context) {
    this.context = context;
    this.keys = new GroupingKeys(context);
  }

  boolean isAggregated() {
    return hasGroupingClause || !aggregates.isEmpty();
  }

  boolean hasAggregates() {
    return !aggregates.isEmpty();
  }

  boolean isCallOutput(Column column) {
    return aggregates.containsKey(column) || groupingCalls.containsKey(column);
  }

  /** Sets the grouping sets of a block that has GROUP BY or HAVING. */
  void setSets(List<Set<Column>> sets) {
    keys.setSets(sets);
    hasGroupingClause = true;
  }

  Column addAggregate(Invocation invocation, SqlType resultType) {
    if (invocation.arguments().stream().noneMatch(Expressions::isVolatile)) {
      for (Map.Entry<Column, Invocation> entry : aggregates.entrySet()) {
        if (entry.getValue().equals(invocation)) {
          return entry.getKey();
        }
      }
    }
    Column output = context.ids.createColumn(invocation.name(), resultType);
    aggregates.put(output, invocation);
    return output;
  }

  Column addGroupingCall(List<Expression> arguments) {
    if (context.parameters.isOrderedInference()) {
      return context.ids.createColumn("grouping", SqlType.INTEGER);
    }
    List<Column> argumentKeys = new ArrayList<>();
    for (Expression argument : arguments) {
      if (arguments.size() >= Integer.SIZE
          || !(Objects.requireNonNullElse(keys.findKey(argument), argument) instanceof Column key)
          || !keys.getColumns().contains(key)) {
        throw new SqlException(
            SqlState.GROUPING_ERROR,
            "arguments to GROUPING must be at most 31 grouping expressions of the associated query level");
      }
      argumentKeys.add(key);
    }
    Column output =
        groupingCalls.entrySet().stream()
            .filter(entry -> entry.getValue().equals(argumentKeys))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElseGet(() -> context.ids.createColumn("grouping", SqlType.INTEGER));
    groupingCalls.put(output, argumentKeys);
    return output;
  }

  /**
   * Returns {@code arguments} so that those that can fail are evaluated only where {@code filter}
   * is true.
   */
  static List<Expression> guardArguments(
      BindingContext context, Expression filter, List<Expression> arguments) {
    return guardArguments(context, filter, arguments, ExpressionFailures::needsGuard);
  }

  private static List<Expression> guardArguments(
      BindingContext context,
      Expression filter,
      List<Expression> arguments,
      Predicate<Expression> needsGuard) {
    return arguments.stream()
        .map(
            argument ->
                needsGuard.test(argument) || context.deferredValues.containsDeferredValue(argument)
                    ? PlanBuilder.createGuarded(filter, argument)
                    : argument)
        .toList();
  }

  /**
   * Adds the aggregation. Raises 42803 if an expression above it reads an ungrouped input column.
   *
   * @param values the items and the condition of HAVING
   * @param callInputs the inputs of window and set-returning calls
   */
  void addToPlan(
      PlanBuilder builder,
      List<Expression> values,
      List<Expression> callInputs,
      List<Expression> sortKeys) {
    Map<Column, Expression> derivedColumns = keys.findDerivedColumns();
    List<Expression> operands = new ArrayList<>(callInputs);
    aggregates.values().forEach(call -> operands.addAll(getDirectArguments(call)));
    AmbiguousKeys ambiguousKeys = new AmbiguousKeys(context, keys, values, operands, sortKeys);
    Set<Column> readColumns =
        context.deferredValues.getBaseColumns(ImmutableLists.concatenate(values, operands));
    for (Column column : readColumns) {
      if (builder.containsColumn(column)
          && !derivedColumns.containsKey(column)
          && !keys.tryAddDependentColumn(column)) {
        ambiguousKeys.rejectRespelledKey(column);
        throw new SqlException(
            SqlState.GROUPING_ERROR,
            "column \""
                + column.name()
                + "\" must appear in the GROUP BY clause or be used in an aggregate function");
      }
    }
    ambiguousKeys.rejectRecomputedKeys();
    keys.defineColumns(builder);
    List<Set<Column>> sets = keys.getSets();
    List<AggregateCall> calls = new ArrayList<>();
    aggregates.forEach((output, invocation) -> calls.add(computeCall(builder, output, invocation)));
    if (sets.size() > 1) {
      builder.setPlan(createUnion(builder.getPlan(), calls));
      derivedColumns.forEach(builder::defineColumn);
      return;
    }
    derivedColumns.keySet().retainAll(readColumns);
    builder.setPlan(
        new Aggregate(
            builder.getPlan(),
            List.copyOf(GroupingSets.uniteKeys(sets.getFirst(), derivedColumns.keySet())),
            List.copyOf(calls),
            false));
    groupingCalls
        .keySet()
        .forEach(output -> builder.defineColumn(output, new Constant(SqlType.INTEGER, 0L)));
  }

  /**
   * Returns the direct arguments of an ordered-set aggregate over the keys; none for another
   * aggregate.
   */
  private List<Expression> getDirectArguments(Invocation call) {
    return AggregateRegistry.isOrderedSet(call.name())
        ? call.arguments().stream()
            .map(argument -> Expressions.rewrite(argument, keys::replaceKey))
            .toList()
        : List.of();
  }

  private AggregateCall computeCall(PlanBuilder builder, Column output, Invocation invocation) {
    Column filter =
        invocation.filter().equals(Constant.TRUE)
            ? null
            : builder.computeColumn(invocation.filter());
    Expression guard = filter == null ? Constant.TRUE : filter;
    // ErrorColumns guards the date arithmetic of an unordered call. A guard here would keep a
    // correlated filter from becoming a join condition.
    Predicate<Expression> needsGuard =
        invocation.order().isEmpty() ? ExpressionFailures::canFail : ExpressionFailures::needsGuard;
    List<Column> arguments =
        builder.computeColumns(guardArguments(context, guard, invocation.arguments(), needsGuard));
    List<Ordering> order =
        invocation.order().stream()
            .map(
                key -> {
                  int argumentIndex = invocation.arguments().indexOf(key.value());
                  return key.withValue(
                      argumentIndex >= 0
                          ? arguments.get(argumentIndex)
                          : guardArguments(context, guard, List.of(key.value())).getFirst());
                })
            .toList();
    return new AggregateCall(
        output,
        invocation.name(),
        arguments,
        invocation.isDistinct(),
        filter,
        builder.computeSortKeys(order));
  }

  /** Returns the union of one Aggregate for each grouping set. */
  private PlanNode createUnion(PlanNode input, List<AggregateCall> calls) {
    Set<Column> readColumns = new LinkedHashSet<>(keys.getColumns());
    for (AggregateCall call : calls) {
      readColumns.addAll(
          NodeExpressions.getReadColumns(new Aggregate(input, List.of(), List.of(call), false)));
    }
    SharedInput sharedInput = new SharedInput(context, input, List.copyOf(readColumns));
    List<Column> outputs =
        Stream.of(keys.getColumns(), aggregates.keySet(), groupingCalls.keySet())
            .flatMap(Set::stream)
            .toList();
    List<PlanNode> branches = new ArrayList<>();
    for (Set<Column> set : keys.getSets()) {
      List<Expression> values = new ArrayList<>();
      for (Column key : keys.getColumns()) {
        values.add(set.contains(key) ? key : new Constant(key.type(), null));
        if (!set.contains(key)) {
          // The sets that have the key decide about its modifiers.
          context.declaredValues.add(values.getLast());
        }
      }
      values.addAll(aggregates.keySet());
      groupingCalls.values().forEach(arguments -> values.add(createGroupingMask(arguments, set)));
      PlanBuilder reader = new PlanBuilder(context, sharedInput.createReader());
      List<AggregateCall> setCalls =
          calls.stream().map(call -> adaptDirectArguments(call, set, reader)).toList();
      PlanNode aggregate = new Aggregate(reader.getPlan(), List.copyOf(set), setCalls, false);
      branches.add(
          new Relation(aggregate, outputs.stream().map(Column::name).toList(), values, List.of())
              .createUnorderedPlan(context));
    }
    return sharedInput.addDefinition(SharedInput.createUnion(context, branches, outputs));
  }

  /** Returns {@code call} with direct arguments that read NULL for each key outside {@code set}. */
  private AggregateCall adaptDirectArguments(
      AggregateCall call, Set<Column> set, PlanBuilder input) {
    List<Expression> arguments = getDirectArguments(requireNonNull(aggregates.get(call.output())));
    Map<Column, Constant> nullKeys =
        context.deferredValues.getBaseColumns(arguments).stream()
            .filter(column -> keys.getColumns().contains(column) && !set.contains(column))
            .collect(Collectors.toMap(key -> key, key -> new Constant(key.type(), null)));
    if (nullKeys.isEmpty()) {
      return call;
    }
    List<Expression> adapted =
        arguments.stream().map(argument -> Expressions.substitute(argument, nullKeys)).toList();
    if (adapted.stream().anyMatch(context.deferredValues::containsDeferredValue)) {
      throw SqlException.createUnsupported(
          "a direct argument of "
              + call.name()
              + " with both a subquery and a key that a grouping set omits");
    }
    return new AggregateCall(
        call.output(),
        call.name(),
        input.computeColumns(adapted),
        call.isDistinct(),
        call.filter(),
        call.order());
  }

  private static Constant createGroupingMask(List<Column> arguments, Set<Column> set) {
    long mask = 0;
    for (Column argument : arguments) {
      mask = 2 * mask + (set.contains(argument) ? 0 : 1);
    }
    return new Constant(SqlType.INTEGER, mask);
  }
}

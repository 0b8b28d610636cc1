package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The grouping keys and aggregates of one block. A key that is an input column keeps its id above
 * the aggregation, also under grouping sets, so subqueries that read it need no rewriting.
 */
final class Grouping {
  /** An aggregate call over expressions of the input. */
  record Invocation(
      String name,
      List<Expression> arguments,
      boolean isDistinct,
      Expression filter,
      List<Ordering> order) {}

  private final BindingContext context;

  /** The keys that are not input columns, in both directions. */
  private final Map<Expression, Column> computedKeys = new LinkedHashMap<>();

  private final Map<Column, Expression> keyExpressions = new HashMap<>();

  /**
   * Keys with subqueries or set-returning calls, which bind to new columns each time and so are
   * recognized by their syntax.
   */
  private final Map<Term, Column> keysBySyntax = new HashMap<>();

  private final Map<Column, Column> copiedKeys = new LinkedHashMap<>();
  private final Set<Column> keys = new LinkedHashSet<>();
  private final Map<Column, List<Column>> primaryKeys = new HashMap<>();
  private final Map<Column, Invocation> aggregates = new LinkedHashMap<>();
  private final Map<Column, List<Column>> groupingCalls = new LinkedHashMap<>();
  private List<Set<Column>> sets = List.of(Set.of());
  private boolean hasGroupingClause;

  Grouping(BindingContext context) {
    this.context = context;
  }

  boolean isAggregated() {
    return hasGroupingClause || !aggregates.isEmpty();
  }

  boolean isCallOutput(Column column) {
    return aggregates.containsKey(column) || groupingCalls.containsKey(column);
  }

  /**
   * Records that grouping by {@code primaryKey} makes all {@code columns} of its table readable.
   */
  void addTable(List<Column> columns, List<Column> primaryKey) {
    columns.forEach(column -> primaryKeys.put(column, primaryKey));
  }

  /** Sets the grouping sets of a block that has GROUP BY or HAVING. */
  void setSets(List<Set<Column>> newSets) {
    sets = newSets;
    hasGroupingClause = true;
  }

  Column addKeyCopy(Column key) {
    Column copy = context.ids.createColumn(key.name(), key.type());
    copiedKeys.put(copy, key);
    keys.add(copy);
    return copy;
  }

  /**
   * Returns the column of the key {@code value}. Repetitions of {@code term}, if that is not null,
   * become this column too.
   */
  Column addKey(@Nullable Term term, Expression value, PlanBuilder input) {
    Column key = term == null ? null : findKeyBySyntax(term);
    if (key == null) {
      key =
          value instanceof Column column && (input.containsColumn(column) || keys.contains(column))
              ? column
              : computedKeys.computeIfAbsent(
                  value, _ -> context.ids.createColumn("key", value.type()));
      if (!key.equals(value)) {
        keyExpressions.put(key, value);
      }
      if (term != null) {
        keysBySyntax.put(term, key);
      }
    }
    keys.add(key);
    return key;
  }

  @Nullable Column findKeyBySyntax(Term term) {
    return keysBySyntax.isEmpty() ? null : keysBySyntax.get(term);
  }

  /**
   * Returns the column of the key that {@code value} equals, else {@code value}. Its operands may
   * already be replaced.
   */
  Expression replaceKey(Expression value) {
    if (computedKeys.isEmpty() || value instanceof Constant) {
      return value;
    }
    return Objects.requireNonNullElse(
        computedKeys.get(Expressions.substitute(value, keyExpressions)), value);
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
    List<Column> argumentKeys = new ArrayList<>();
    for (Expression argument : arguments) {
      if (arguments.size() >= Integer.SIZE
          || !(replaceKey(argument) instanceof Column key)
          || !keys.contains(key)) {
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
    return arguments.stream()
        .map(
            argument ->
                ExpressionFailures.canFail(argument)
                        || context.deferredValues.containsDeferredValue(argument)
                    ? PlanBuilder.createGuarded(filter, argument)
                    : argument)
        .toList();
  }

  /**
   * Adds the aggregation. Raises 42803 if one of {@code readers}, the expressions above it, reads
   * an ungrouped input column.
   */
  void addToPlan(PlanBuilder builder, List<Expression> readers) {
    checkGroupedColumns(builder, readers);
    computedKeys.forEach(
        (value, key) -> builder.defineColumn(key, builder.prepareExpression(value)));
    copiedKeys.forEach(builder::defineColumn);
    List<AggregateCall> calls = new ArrayList<>();
    aggregates.forEach((output, invocation) -> calls.add(computeCall(builder, output, invocation)));
    if (sets.size() > 1) {
      builder.setPlan(createUnion(builder.getPlan(), calls));
      return;
    }
    builder.setPlan(
        new Aggregate(builder.getPlan(), List.copyOf(sets.getFirst()), List.copyOf(calls), false));
    groupingCalls
        .keySet()
        .forEach(output -> builder.defineColumn(output, new Constant(SqlType.INTEGER, 0L)));
  }

  private void checkGroupedColumns(PlanBuilder input, List<Expression> readers) {
    List<Expression> expressions = new ArrayList<>(readers);
    aggregates.values().stream()
        .filter(call -> AggregateRegistry.isOrderedSet(call.name()))
        .forEach(call -> expressions.addAll(call.arguments()));
    for (Column column : context.deferredValues.getBaseColumns(expressions)) {
      if (input.containsColumn(column) && !keys.contains(column)) {
        List<Column> primaryKey = primaryKeys.getOrDefault(column, List.of());
        if (primaryKey.isEmpty() || !sets.stream().allMatch(set -> set.containsAll(primaryKey))) {
          throw new SqlException(
              SqlState.GROUPING_ERROR,
              "column \""
                  + column.name()
                  + "\" must appear in the GROUP BY clause or be used in an aggregate function");
        }
        keys.add(column);
        sets = sets.stream().map(set -> GroupingSets.uniteKeys(set, Set.of(column))).toList();
      }
    }
  }

  private AggregateCall computeCall(PlanBuilder builder, Column output, Invocation invocation) {
    Column filter =
        invocation.filter().equals(Constant.TRUE)
            ? null
            : builder.computeColumn(invocation.filter());
    Expression guard = filter == null ? Constant.TRUE : filter;
    List<Column> arguments =
        builder.computeColumns(guardArguments(context, guard, invocation.arguments()));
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
    Set<Column> readColumns = new LinkedHashSet<>(keys);
    for (AggregateCall call : calls) {
      readColumns.addAll(
          NodeExpressions.getReadColumns(new Aggregate(input, List.of(), List.of(call), false)));
    }
    SharedInput sharedInput = new SharedInput(context, input, List.copyOf(readColumns));
    List<Column> outputs =
        Stream.of(keys, aggregates.keySet(), groupingCalls.keySet()).flatMap(Set::stream).toList();
    List<PlanNode> branches = new ArrayList<>();
    for (Set<Column> set : sets) {
      List<Expression> values = new ArrayList<>();
      keys.forEach(key -> values.add(set.contains(key) ? key : new Constant(key.type(), null)));
      values.addAll(aggregates.keySet());
      groupingCalls.values().forEach(arguments -> values.add(createGroupingMask(arguments, set)));
      PlanNode aggregate =
          new Aggregate(sharedInput.createReader(), List.copyOf(set), List.copyOf(calls), false);
      branches.add(
          new Relation(aggregate, outputs.stream().map(Column::name).toList(), values, List.of())
              .createUnorderedPlan(context));
    }
    return sharedInput.addDefinition(SharedInput.createUnion(context, branches, outputs));
  }

  private static Constant createGroupingMask(List<Column> arguments, Set<Column> set) {
    long mask = 0;
    for (Column argument : arguments) {
      mask = 2 * mask + (set.contains(argument) ? 0 : 1);
    }
    return new Constant(SqlType.INTEGER, mask);
  }
}

package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

  private final Map<Column, Expression> keyExpressions = new LinkedHashMap<>();

  /**
   * Keys with subqueries or set-returning calls, which bind to new columns each time and so are
   * recognized by their syntax.
   */
  private final Map<Term, Map.Entry<Term, Column>> keysBySyntax = new HashMap<>();

  /**
   * The columns of JOIN USING that are a cast or a COALESCE of the joined columns, by their values.
   */
  private final Map<Expression, Column> mergedColumns = new LinkedHashMap<>();

  private final Map<Column, Column> copiedKeys = new LinkedHashMap<>();
  private final Set<Column> keys = new LinkedHashSet<>();
  private final Map<Column, List<Column>> primaryKeys = new HashMap<>();
  private final Map<Column, Invocation> aggregates = new LinkedHashMap<>();
  private final Map<Column, List<Column>> groupingCalls = new LinkedHashMap<>();
  private List<Set<Column>> sets = List.of(Set.of());
  private boolean hasGroupingClause;
  private @Nullable ImplicitKeys implicitKeys;

  Grouping(BindingContext context) {
    this.context = context;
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

  /**
   * Records that grouping by {@code primaryKey} makes all {@code columns} of its table readable.
   */
  void addTable(List<Column> columns, List<Column> primaryKey) {
    columns.forEach(column -> primaryKeys.put(column, primaryKey));
  }

  /** Records that {@code column}, a merged column of JOIN USING, stands for {@code value}. */
  void addMergedColumn(Column column, Expression value) {
    if (!column.equals(value)) {
      mergedColumns.put(value, column);
    }
  }

  /** Sets the grouping sets of a block that has GROUP BY or HAVING. */
  void setSets(List<Set<Column>> newSets) {
    sets = newSets;
    hasGroupingClause = true;
    if (sets.size() > 1 && !computedKeys.isEmpty()) {
      implicitKeys = new ImplicitKeys(context, this, keyExpressions);
    }
  }

  Column addKeyCopy(Column key) {
    Column copy = context.ids.createColumn(key.name(), key.type());
    copiedKeys.put(copy, key);
    keys.add(copy);
    return copy;
  }

  /**
   * Returns the column of the key {@code original}. Repetitions of {@code term}, if that is not
   * null, become this column too.
   */
  Column addKey(@Nullable Term term, Expression original, PlanBuilder input) {
    Expression value = Objects.requireNonNullElse(mergedColumns.get(original), original);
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
        keysBySyntax.put(term, Map.entry(term, key));
      }
    }
    keys.add(key);
    return key;
  }

  /** As {@link #findKeyBySyntax}, except for a term that PostgreSQL folds to a constant. */
  @Nullable Column findUnfoldedKey(Term term) {
    return keysBySyntax.isEmpty() || ConstantTerms.isFolded(term) ? null : findKeyBySyntax(term);
  }

  @Nullable Column findKeyBySyntax(Term term) {
    Map.Entry<Term, Column> match = keysBySyntax.isEmpty() ? null : keysBySyntax.get(term);
    if (match == null) {
      return null;
    }
    context.timeLiterals.recordRepetition(match.getKey(), term);
    return match.getValue();
  }

  /**
   * Returns the column of the key that {@code value} equals, else {@code value}. Its operands may
   * already be replaced.
   */
  Expression replaceKey(Expression value) {
    Column merged = mergedColumns.isEmpty() ? null : mergedColumns.get(value);
    if (merged != null && keys.contains(merged)) {
      return merged;
    }
    if (computedKeys.isEmpty() || value instanceof Constant) {
      return value;
    }
    return Objects.requireNonNullElse(
        computedKeys.get(replaceSubqueries(Expressions.substitute(value, keyExpressions))), value);
  }

  /** Returns null unless a key can be NULL in a row in which the columns that it reads are not. */
  @Nullable ImplicitKeys getImplicitKeys() {
    return implicitKeys;
  }

  /** Returns whether {@code column} is a key, or each set has the primary key of its table. */
  boolean isGrouped(Column column) {
    List<Column> primaryKey = primaryKeys.getOrDefault(column, List.of());
    return keys.contains(column)
        || (!primaryKey.isEmpty() && sets.stream().allMatch(set -> set.containsAll(primaryKey)));
  }

  /** Replaces each subquery of {@code value} that a key contains too by that of the key. */
  private Expression replaceSubqueries(Expression value) {
    if (keysBySyntax.isEmpty() || computedKeys.containsKey(value)) {
      return value;
    }
    return Expressions.rewrite(
        value,
        part ->
            part instanceof Column column && context.deferredValues.findSource(column) != null
                ? computedKeys.keySet().stream()
                    .flatMap(key -> Expressions.getColumns(key).stream())
                    .filter(other -> context.deferredValues.isSameSubquery(column, other))
                    .findFirst()
                    .orElse(column)
                : part);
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
   * Adds the aggregation. Raises 42803 if one of {@code readers}, the expressions above it, reads
   * an ungrouped input column.
   */
  void addToPlan(PlanBuilder builder, List<Expression> readers) {
    Map<Column, Expression> derivedColumns = findDerivedColumns();
    checkGroupedColumns(builder, readers, derivedColumns.keySet());
    computedKeys.forEach(
        (value, key) -> builder.defineColumn(key, builder.prepareExpression(value)));
    copiedKeys.forEach(builder::defineColumn);
    List<AggregateCall> calls = new ArrayList<>();
    aggregates.forEach((output, invocation) -> calls.add(computeCall(builder, output, invocation)));
    if (sets.size() > 1) {
      builder.setPlan(createUnion(builder.getPlan(), calls));
      derivedColumns.forEach(builder::defineColumn);
      return;
    }
    derivedColumns.keySet().retainAll(getGroupedReads(readers));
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

  /** Returns the merged columns that are no keys themselves, and whose values read only keys. */
  private Map<Column, Expression> findDerivedColumns() {
    Map<Column, Expression> derived = new LinkedHashMap<>();
    Set<Column> grouped = new HashSet<>(keys);
    mergedColumns.forEach(
        (value, column) -> {
          if (grouped.containsAll(Expressions.getColumns(value)) && grouped.add(column)) {
            derived.put(column, value);
          }
        });
    return derived;
  }

  /**
   * Returns the columns that are read once per group: by {@code readers} and by direct arguments.
   */
  private Set<Column> getGroupedReads(List<Expression> readers) {
    List<Expression> expressions = new ArrayList<>(readers);
    aggregates.values().forEach(call -> expressions.addAll(getDirectArguments(call)));
    return context.deferredValues.getBaseColumns(expressions);
  }

  /**
   * Returns the direct arguments of an ordered-set aggregate over the keys; none for another
   * aggregate.
   */
  private List<Expression> getDirectArguments(Invocation call) {
    return AggregateRegistry.isOrderedSet(call.name())
        ? call.arguments().stream()
            .map(argument -> Expressions.rewrite(argument, this::replaceKey))
            .toList()
        : List.of();
  }

  private void checkGroupedColumns(
      PlanBuilder input, List<Expression> readers, Set<Column> derivedColumns) {
    for (Column column : getGroupedReads(readers)) {
      if (input.containsColumn(column)
          && !keys.contains(column)
          && !derivedColumns.contains(column)) {
        if (!isGrouped(column)) {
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
    // A strict plan guards the date arithmetic of an unordered call. A guard here would keep a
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
      for (Column key : keys) {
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
            .filter(column -> keys.contains(column) && !set.contains(column))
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

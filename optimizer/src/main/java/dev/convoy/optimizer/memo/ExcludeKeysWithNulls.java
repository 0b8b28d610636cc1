package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.property.Determinism;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For {@code x NOT IN (SELECT y FROM R WHERE r = l)} and {@code x > ALL (...)} in a filter, with N
 * the keys r of the rows of R in which y is NULL:
 *
 * <pre>Filter[p](Join[l = r](L, R)) = Filter[p](Join[l = r](Anti[l = n](L, N), Anti[r = n](R, N)))
 * </pre>
 *
 * Holds because one NULL makes p false or NULL for every left row with its key, and the other left
 * rows match no removed row of R. If y is NULL at random, N has all frequent keys, so that few rows
 * of either side move. The join is a mark join, or a left join with the counts of R. Invalid
 * without the filter: the select list must show those rows.
 *
 * <p>If R has an index, a second alternative keeps one row with NULL for each key of N on the
 * right. Any subset of N may then be removed from either side, so each worker uses the keys that it
 * has found itself.
 */
final class ExcludeKeysWithNulls implements ExplorationRule {
  private static final double MIN_ROW_COUNT = 100_000;
  private static final double MIN_NULLS_PER_KEY = 0.5;

  private final boolean keepsNulls;

  ExcludeKeysWithNulls(boolean keepsNulls) {
    this.keepsNulls = keepsNulls;
  }

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    PlanNode input =
        expression instanceof Filter filter && !ExpressionFailures.hasRaise(filter.predicate())
            ? rewriteJoin(filter.input(), filter.predicate(), memo)
            : null;
    return input == null ? List.of() : List.of(expression.withInputs(List.of(input)));
  }

  /**
   * Returns {@code node} without some rows that {@code predicate} rejects, or null if the rule does
   * not apply.
   */
  private @Nullable PlanNode rewriteJoin(PlanNode node, Expression predicate, Memo memo) {
    return switch (node) {
      case Project project when Determinism.isDeterministic(project) -> {
        Map<Column, Expression> definitions = new HashMap<>();
        project.assignments().forEach(item -> definitions.put(item.column(), item.expression()));
        // Without a conjunct the predicate rejects fewer rows, so a large one can be dropped.
        List<Expression> inlined =
            Expressions.getConjuncts(Expressions.substitute(predicate, definitions)).stream()
                .filter(Expressions::isSmall)
                .distinct()
                .toList();
        PlanNode input = rewriteJoin(project.input(), Expressions.createConjunction(inlined), memo);
        yield input == null ? null : project.withInputs(List.of(input));
      }
      case Choice choice -> {
        int index = choice.strategies().indexOf(Memo.UNNESTED_FORM);
        PlanNode form = index < 0 ? null : rewriteJoin(choice.forms().get(index), predicate, memo);
        if (form == null) {
          yield null;
        }
        List<PlanNode> forms = new ArrayList<>(choice.forms());
        forms.set(index, form);
        yield choice.withInputs(forms);
      }
      case Join join when Determinism.isDeterministic(join) ->
          join.mark() != null
              ? rewriteMarkJoin(join, join.mark(), predicate, memo)
              : join.kind() == JoinKind.LEFT ? rewriteCountJoin(join, predicate, memo) : null;
      default -> null;
    };
  }

  private @Nullable PlanNode rewriteMarkJoin(
      Join join, Mark mark, Expression predicate, Memo memo) {
    RelationEstimate right = memo.getEstimate(join.right());
    Column value =
        Expressions.getColumns(mark.test()).stream()
            .filter(
                column ->
                    right.containsColumn(column)
                        && Nullability.isNullOn(mark.test(), Set.of(column)))
            .findFirst()
            .orElse(null);
    return value == null
            || !isImpossible(
                predicate, true, (atom, result) -> !result && atom.equals(mark.output()))
        ? null
        : excludeKeys(join, join.right(), value, UnaryOperator.identity(), memo);
  }

  private @Nullable PlanNode rewriteCountJoin(Join join, Expression predicate, Memo memo) {
    if (!(Memo.skipColumnSelections(join.right()) instanceof Aggregate aggregate)
        || aggregate.isPartial()
        || !Set.copyOf(aggregate.keys()).equals(findRightKeys(join, memo))) {
      return null;
    }
    List<AggregateCall> counts =
        aggregate.aggregates().stream()
            .filter(
                call -> call.name().equals("count") && !call.isDistinct() && call.filter() == null)
            .toList();
    for (AggregateCall rows : counts) {
      for (AggregateCall values : counts) {
        if (rows.arguments().isEmpty()
            && values.arguments().size() == 1
            && isImpossible(
                predicate,
                true,
                (atom, result) ->
                    contradictsMissingValue(atom, result, rows.output(), values.output()))) {
          return excludeKeys(
              join,
              aggregate.input(),
              values.arguments().getFirst(),
              input -> aggregate.withInputs(List.of(input)),
              memo);
        }
      }
    }
    return null;
  }

  /**
   * Returns whether {@code atom} cannot be {@code result}, given that {@code rowCount} exceeds
   * {@code valueCount} and 0.
   */
  private static boolean contradictsMissingValue(
      Expression atom, boolean result, Column rowCount, Column valueCount) {
    if (!(atom
            instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))
        || !(operator.isLowerBound() || operator.isUpperBound())) {
      return false;
    }
    Predicate<Expression> isSmaller =
        operand ->
            isCount(operand, valueCount)
                || (operand instanceof Constant(_, Long number) && number <= 0);
    return (isCount(left, rowCount) && isSmaller.test(right) && operator.isLowerBound() != result)
        || (isCount(right, rowCount) && isSmaller.test(left) && operator.isUpperBound() != result);
  }

  private static boolean isCount(Expression expression, Column count) {
    return (expression instanceof Coalesce coalesce ? coalesce.operands().getFirst() : expression)
        .equals(count);
  }

  /**
   * Returns whether {@code expression} is never {@code result}, given the same knowledge about the
   * operands of its connectives.
   */
  private static boolean isImpossible(
      Expression expression, boolean result, BiPredicate<Expression, Boolean> isAtomImpossible) {
    if (expression instanceof Not(Expression operand)) {
      return isImpossible(operand, !result, isAtomImpossible);
    }
    if (!(expression instanceof And || expression instanceof Or)) {
      return isAtomImpossible.test(expression, result);
    }
    Stream<Expression> operands = expression.getOperands().stream();
    Predicate<Expression> isExcluded = operand -> isImpossible(operand, result, isAtomImpossible);
    return (expression instanceof And) == result
        ? operands.anyMatch(isExcluded)
        : operands.allMatch(isExcluded);
  }

  /**
   * Returns the conjuncts of {@code join} if all are plain equalities of two columns, else none.
   */
  private static List<Comparison> findKeys(Join join, Memo memo) {
    List<Comparison> keys = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(join.condition())) {
      Comparison key =
          JoinEstimator.findEquality(
              conjunct, memo.getEstimate(join.left()), memo.getEstimate(join.right()));
      if (key == null
          || key.operator() != ComparisonOperator.EQUAL
          || !(key.left() instanceof Column)
          || !(key.right() instanceof Column)) {
        return List.of();
      }
      keys.add(key);
    }
    return keys;
  }

  private static Set<Column> findRightKeys(Join join, Memo memo) {
    return findKeys(join, memo).stream()
        .map(key -> (Column) key.right())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * {@code createRight} turns the remaining rows of {@code inner} into the right input of {@code
   * join}.
   */
  private @Nullable PlanNode excludeKeys(
      Join join, PlanNode inner, Column value, UnaryOperator<PlanNode> createRight, Memo memo) {
    Set<Column> innerKeys = findRightKeys(join, memo);
    RelationEstimate estimate = memo.getEstimate(inner);
    if (innerKeys.isEmpty()
        || !memo.isPromising(
            estimate.rowCount() >= MIN_ROW_COUNT
                && estimate.rowCount() * estimate.getColumn(value).nullFraction()
                    >= MIN_NULLS_PER_KEY * estimate.getGroupCount(innerKeys, 1))) {
      return null;
    }
    FilteredScan original = FilteredScan.find(inner);
    if (original == null || (keepsNulls && !memo.indexes.hasIndexes(original.scan().table()))) {
      return null;
    }
    FilteredScan copy = original.createCopy(memo.context.ids());
    UnaryOperator<Column> getCopy = column -> copy.getColumn(original.getOrdinal(column));
    SpooledInput nullKeys =
        new SpooledInput(
            new Aggregate(
                new Filter(
                    copy.scan(),
                    Expressions.createConjunction(
                        List.of(copy.predicate(), new IsNull(getCopy.apply(value))))),
                innerKeys.stream().map(getCopy).toList(),
                List.of(),
                keepsNulls),
            memo);
    List<Expression> leftConjuncts = new ArrayList<>();
    List<Expression> rightConjuncts = new ArrayList<>();
    for (Comparison key : findKeys(join, memo)) {
      Column nullKey = getCopy.apply((Column) key.right());
      leftConjuncts.add(new Comparison(ComparisonOperator.EQUAL, key.left(), nullKey));
      rightConjuncts.add(
          new Comparison(ComparisonOperator.EQUAL, key.right(), nullKeys.getCopy(nullKey)));
    }
    PlanNode remaining =
        new Join(
            JoinKind.ANTI,
            inner,
            nullKeys.readCopy(),
            Expressions.createConjunction(rightConjuncts),
            null);
    if (keepsNulls) {
      memo.markOptionalKeys(nullKeys.getSpoolId());
      remaining =
          addNullRows(
              remaining,
              (SpoolScan) nullKeys.readOriginal(),
              column -> innerKeys.contains(column) ? getCopy.apply(column) : null,
              memo);
    }
    return nullKeys.defineFor(
        join.withInputs(
            List.of(
                new Join(
                    JoinKind.ANTI,
                    join.left(),
                    nullKeys.readOriginal(),
                    Expressions.createConjunction(leftConjuncts),
                    null),
                createRight.apply(remaining))));
  }

  /**
   * Appends a row for each of {@code keys}. A column for which {@code findKey} returns null is
   * NULL.
   */
  private static PlanNode addNullRows(
      PlanNode rows, SpoolScan keys, Function<Column, @Nullable Column> findKey, Memo memo) {
    List<Column> columns =
        List.copyOf(memo.getEstimate(rows.getInputs().getFirst()).columns().keySet());
    PlanCopier.Copy copy = PlanCopier.copy(keys, memo.context.ids());
    List<Assignment> values = new ArrayList<>();
    for (Column column : columns) {
      Column key = findKey.apply(column);
      values.add(
          new Assignment(
              memo.context.ids().createColumn(column.name(), column.type()),
              key == null ? new Constant(column.type(), null) : copy.getColumn(key)));
    }
    PlanNode nullRows = new Project(copy.plan(), values);
    return new UnionAll(
        List.of(rows, nullRows), columns, List.of(columns, nullRows.getOutputColumns()));
  }
}

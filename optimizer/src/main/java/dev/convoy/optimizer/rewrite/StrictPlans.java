package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CastMode;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.Timestamps;
import java.util.List;
import java.util.stream.Stream;

/**
 * Derives the plan that confirms an error. The optimizer speculates that some rare errors do not
 * occur, and evaluates their sources on rows that the query may never read:
 *
 * <ul>
 *   <li>a second row of an uncorrelated scalar subquery;
 *   <li>the overflow of a floating-point or interval aggregate;
 *   <li>the overflow of the inner operand of a correlation, and any error of its outer operand;
 *   <li>the overflow of an operand in the condition of a join with correlated rows;
 *   <li>an infinite time or an extreme bigint in a difference that is compared with a constant;
 *   <li>a shifted, truncated or converted time outside the range of its type;
 *   <li>the overflow of the distance to a row that a search for the nearest one excludes;
 *   <li>any error of a select-list item that a join condition reads under a guard;
 *   <li>any error of a WITH query that only subqueries read, or of {@link RepeatedAggregates}.
 * </ul>
 *
 * <p>A strict plan is an equivalent bound plan in which the optimizer recognizes none of these.
 */
public final class StrictPlans {
  /** The errors that a strict plan does not speculate on. Each includes the preceding ones. */
  private enum ErrorClass {
    CARDINALITY,
    INVALID_VALUE,
    OVERFLOW,
    TIME_RANGE;

    static ErrorClass of(SqlException failure) {
      return switch (failure.getState()) {
        case CARDINALITY_VIOLATION -> CARDINALITY;
        case NUMERIC_VALUE_OUT_OF_RANGE, DATETIME_FIELD_OVERFLOW ->
            Timestamps.isRangeError(failure) ? TIME_RANGE : OVERFLOW;
        default -> INVALID_VALUE;
      };
    }

    boolean includes(ErrorClass other) {
      return compareTo(other) >= 0;
    }

    boolean canBeRaisedBy(Expression value) {
      return switch (this) {
        case CARDINALITY -> false;
        case INVALID_VALUE -> !ExpressionFailures.canOnlyOverflow(value);
        case OVERFLOW, TIME_RANGE -> ExpressionFailures.canFail(value);
      };
    }
  }

  private final RewriteContext context;

  private StrictPlans(RewriteContext context) {
    this.context = context;
  }

  /**
   * Returns the strict forms of {@code boundPlan}, each to be run if the previous one fails; none
   * if no speculation can have raised {@code failure}. The first one evaluates a stored plan that
   * is not repeatable only once. After it, that plan's error is the only speculated one left, so
   * two copies that read the same rows do not both succeed.
   */
  public static List<PlanNode> listPlans(
      PlanNode boundPlan, SqlException failure, IdAllocator ids, EvaluationContext evaluation) {
    if (!isDataError(failure.getState())) {
      return List.of();
    }
    RewriteContext context = new RewriteContext(ids, evaluation);
    ErrorClass errors = ErrorClass.of(failure);
    PlanNode shared = removeSpeculations(boundPlan, errors, context);
    PlanNode copied =
        RepeatedAggregates.separateFailingAggregates(
            FailingSpools.copyNonVolatilePlans(shared, context), context);
    PlanNode unread = FailingSpools.raiseInReaders(copied, failure, context);
    // The outer operands that are still speculated are those of only keys.
    PlanNode checked =
        Plans.rewriteBottomUp(
            copied,
            node -> OuterOperandErrors.deferErrors(node, errors::canBeRaisedBy, true, context));
    PlanNode inlined = ConditionItems.inlineItems(boundPlan);
    PlanNode guarded =
        Plans.isSameNode(inlined, boundPlan)
            ? boundPlan
            : removeSpeculations(inlined, errors, context);
    return Stream.of(boundPlan, shared, copied, unread, checked, guarded)
        .distinct()
        .skip(1)
        .toList();
  }

  private static PlanNode removeSpeculations(
      PlanNode boundPlan, ErrorClass errors, RewriteContext context) {
    PlanNode plan =
        Plans.rewriteBottomUp(
            boundPlan, node -> UncorrelatedScalars.requireOuterRow(node, context));
    if (errors.includes(ErrorClass.TIME_RANGE)) {
      plan = Plans.rewriteBottomUp(plan, StrictPlans::markTimeArithmetic);
    }
    plan =
        Plans.rewriteBottomUp(
            FailingSpools.copyRepeatablePlans(plan, context),
            node -> OuterOperandErrors.deferErrors(node, errors::canBeRaisedBy, false, context));
    plan =
        Plans.rewriteBottomUp(
            plan, node -> OuterOperandErrors.hideComparisons(node, errors::canBeRaisedBy, context));
    if (errors.includes(ErrorClass.OVERFLOW)) {
      plan = Plans.rewriteBottomUp(plan, new StrictPlans(context)::exposeOverflows);
    }
    return plan;
  }

  /**
   * Returns whether the strict plans for {@code failure} still speculate on {@code nextFailure}.
   */
  public static boolean needsStricterPlans(SqlException failure, SqlException nextFailure) {
    return !ErrorClass.of(failure).includes(ErrorClass.of(nextFailure));
  }

  public static boolean isDataError(SqlState state) {
    return state == SqlState.CARDINALITY_VIOLATION || state.getCode().startsWith("22");
  }

  /**
   * Includes the casts of comparisons, from which a range join derives checked casts of its bounds.
   */
  private static PlanNode markTimeArithmetic(PlanNode node) {
    return NodeExpressions.mapExpressions(
        node,
        expression ->
            Expressions.rewrite(
                expression,
                part ->
                    ExpressionFailures.canExceedTimeRange(part)
                            || (part instanceof Cast cast && cast.mode() == CastMode.COMPARISON)
                        ? DeferredErrors.markFailing(part)
                        : part));
  }

  private PlanNode exposeOverflows(PlanNode original) {
    PlanNode node =
        NodeExpressions.mapExpressions(
            original,
            expression ->
                Expressions.rewrite(
                    expression, part -> isSeparableDifference(part) ? createOpaque(part) : part));
    return switch (node) {
      case Aggregate aggregate -> {
        Projection input = context.createProjection(aggregate.input());
        List<AggregateCall> calls =
            aggregate.aggregates().stream()
                .map(
                    call ->
                        call.order().isEmpty()
                            ? new AggregateCall(
                                call.output(),
                                call.name(),
                                createFailingArguments(call.arguments(), node, input),
                                call.isDistinct(),
                                call.filter(),
                                call.order())
                            : call)
                .toList();
        yield new Aggregate(input.build(), aggregate.keys(), calls, false);
      }
      case Window window -> {
        Projection input = context.createProjection(window.input());
        List<WindowCall> calls =
            window.calls().stream()
                .map(
                    call ->
                        new WindowCall(
                            call.output(),
                            call.name(),
                            createFailingArguments(call.arguments(), node, input),
                            call.filter(),
                            call.frame()))
                .toList();
        yield Plans.selectColumns(
            new Window(input.build(), window.partitionKeys(), window.order(), calls),
            window.getOutputColumns());
      }
      case Filter filter when context.properties.isCorrelated(filter) ->
          hideFailingComparisons(filter);
      case Join join when join.getInputs().stream().anyMatch(context.properties::isCorrelated) ->
          new Join(
              join.kind(),
              join.left(),
              join.right(),
              hideFailingConjuncts(join.condition()),
              join.mark());
      case Apply apply when context.properties.isCorrelated(apply.right()) ->
          new Apply(
              apply.kind(),
              apply.left(),
              apply.right(),
              hideFailingConjuncts(apply.condition()),
              apply.mark(),
              apply.guard());
      default -> node;
    };
  }

  /**
   * Subtracts zero from each argument of {@code node} whose aggregate can overflow. The difference
   * can fail and reads the outer columns, so it is computed only after the join with the domain.
   */
  private List<Column> createFailingArguments(
      List<Column> arguments, PlanNode node, Projection input) {
    List<IsNull> outerReads =
        context.properties.getFreeColumns(node).stream().map(IsNull::new).toList();
    return arguments.stream()
        .map(
            argument -> {
              SqlType type = argument.type();
              if (type.getPhysicalType() != PhysicalType.DOUBLE
                  && type.kind() != TypeKind.INTERVAL) {
                return argument;
              }
              Expression zero =
                  context.factory.coerce(
                      new Constant(SqlType.UNKNOWN, "0"), type, CoercionContext.IMPLICIT);
              Expression value =
                  context.createCall(
                      "-",
                      argument,
                      Predicates.createGuarded(
                          new Or(
                              ImmutableLists.concatenate(
                                  List.of(Predicates.createIsNotNull(argument)), outerReads)),
                          zero));
              return input.addColumn(argument.name(), value);
            })
        .toList();
  }

  /**
   * Makes the failing conjuncts residual, except for equalities if no other correlation selects the
   * rows.
   */
  private PlanNode hideFailingComparisons(Filter filter) {
    List<Expression> conjuncts = Expressions.getConjuncts(filter.predicate());
    boolean hasSafeKey =
        context.properties.isCorrelated(filter.input())
            || Correlation.classify(conjuncts, context.properties.getOutputColumns(filter))
                .equalities()
                .stream()
                .anyMatch(key -> Predicates.isPure(key.left()));
    return Plans.createFilter(
        filter.input(),
        conjuncts.stream()
            .map(
                conjunct -> {
                  boolean isOnlyKey =
                      !hasSafeKey
                          && conjunct instanceof Comparison comparison
                          && Predicates.isEquality(comparison.operator());
                  return isOnlyKey || !ExpressionFailures.canFail(conjunct)
                      ? conjunct
                      : createOpaque(conjunct);
                })
            .toList());
  }

  private static Expression hideFailingConjuncts(Expression condition) {
    return ExpressionFailures.canFail(condition)
        ? Expressions.createConjunction(
            Expressions.getConjuncts(condition).stream()
                .map(
                    conjunct ->
                        ExpressionFailures.canFail(conjunct) ? createOpaque(conjunct) : conjunct)
                .toList())
        : condition;
  }

  private static boolean isSeparableDifference(Expression expression) {
    return isTimeDifference(expression)
        || Distance.isAbsoluteDistance(expression)
        || (expression instanceof Call call
            && call.function().name().equals("-")
            && call.type().kind() == TypeKind.BIGINT);
  }

  static boolean isTimeDifference(Expression expression) {
    return expression instanceof Call call
        && call.function().name().equals("-")
        && call.arguments().stream().allMatch(RangeCorrelation::isTime);
  }

  /**
   * Returns an expression with the value of {@code value}, in which no rewrite finds a comparison
   * or a difference.
   */
  static Expression createOpaque(Expression value) {
    return Expressions.isVolatile(value) || !Expressions.isSmall(value)
        ? value
        : Predicates.createGuarded(Predicates.createIsNotNull(value), value);
  }
}

package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Call;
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
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.Determinism;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.time.EvaluationContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Derives the plan that confirms an error. The optimizer speculates that some rare errors do not
 * occur, and evaluates their sources on rows that the query may never read:
 *
 * <ul>
 *   <li>the overflow of a floating-point or interval aggregate;
 *   <li>the overflow of the inner operand of a correlation, and any error of its outer operand;
 *   <li>the overflow of an operand in the condition of a join with correlated rows;
 *   <li>an infinite time or an extreme bigint in a difference that is compared with a constant;
 *   <li>the overflow of the distance to a row that a search for the nearest one excludes;
 *   <li>any error of a WITH query that only subqueries read, or of {@link RepeatedAggregates}.
 * </ul>
 *
 * <p>A strict plan is an equivalent bound plan in which the optimizer recognizes none of these.
 */
public final class StrictPlans {
  /** Bounds the copies of WITH queries that read each other, which grow exponentially. */
  private static final int MAX_COPY_COUNT = 64;

  private final RewriteContext context;
  private final Set<Integer> failingSpoolIds = new HashSet<>();
  private final boolean copiesUnrepeatablePlans;
  private int copyCount;

  private StrictPlans(RewriteContext context, boolean copiesUnrepeatablePlans) {
    this.context = context;
    this.copiesUnrepeatablePlans = copiesUnrepeatablePlans;
  }

  /**
   * Returns the strict forms of {@code boundPlan}, each to be run if the previous one fails; none
   * if no speculation can have raised {@code state}. Only the last one evaluates a stored plan that
   * is not repeatable once per reader: its error is then the only speculated one left, so two
   * copies that read the same rows do not both succeed.
   */
  public static List<PlanNode> listPlans(
      PlanNode boundPlan, SqlState state, IdAllocator ids, EvaluationContext evaluation) {
    if (!isDataError(state)) {
      return List.of();
    }
    RewriteContext context = new RewriteContext(ids, evaluation);
    StrictPlans plans = new StrictPlans(context, false);
    boolean isOverflow =
        state == SqlState.NUMERIC_VALUE_OUT_OF_RANGE || state == SqlState.DATETIME_FIELD_OVERFLOW;
    Predicate<Expression> isSuspect =
        value ->
            isOverflow
                ? ExpressionFailures.canFail(value)
                : state != SqlState.CARDINALITY_VIOLATION
                    && !ExpressionFailures.canOnlyOverflow(value);
    PlanNode shared =
        Plans.rewriteBottomUp(
            plans.moveSpoolsToReaders(boundPlan),
            node -> OuterOperandErrors.deferErrors(node, isSuspect, context));
    if (isOverflow) {
      shared = Plans.rewriteBottomUp(shared, plans::exposeOverflows);
    }
    PlanNode copied =
        RepeatedAggregates.separateFailingAggregates(
            new StrictPlans(context, true).moveSpoolsToReaders(shared), context);
    return Stream.of(boundPlan, shared, copied).distinct().skip(1).toList();
  }

  public static boolean isDataError(SqlState state) {
    return state == SqlState.CARDINALITY_VIOLATION || state.getCode().startsWith("22");
  }

  /**
   * Gives each reader of a failing WITH query its own copy, which is evaluated only if the reader
   * is.
   */
  private PlanNode moveSpoolsToReaders(PlanNode original) {
    if (original instanceof With with
        && Plans.containsMatch(
            with.producer(),
            part ->
                part instanceof SpoolScan scan
                    ? failingSpoolIds.contains(scan.spoolId())
                    : PlanProperties.canNodeFail(part))) {
      failingSpoolIds.add(with.spoolId());
    }
    PlanNode node = Plans.mapInputs(original, this::moveSpoolsToReaders);
    if (!(node instanceof With with)
        || !failingSpoolIds.contains(with.spoolId())
        || isAlwaysRead(with.body(), with.spoolId())) {
      return node;
    }
    int readerCount = Plans.countScans(with.body(), with.spoolId());
    if (copyCount + readerCount > MAX_COPY_COUNT
        || context.properties.isVolatile(with.producer())
        || (!copiesUnrepeatablePlans
            && readerCount > 1
            && Plans.containsMatch(with.producer(), part -> !Determinism.isDeterministic(part)))) {
      return node;
    }
    copyCount += readerCount;
    return Plans.rewriteBottomUp(
        with.body(),
        part -> {
          if (!(part instanceof SpoolScan scan) || scan.spoolId() != with.spoolId()) {
            return part;
          }
          PlanCopier.Copy producer = PlanCopier.copy(with.producer(), context.ids);
          int spoolId = context.ids.allocateId();
          return new With(
              spoolId,
              producer.plan(),
              new SpoolScan(
                  spoolId,
                  scan.columns(),
                  scan.producerColumns().stream().map(producer::getColumn).toList()));
        });
  }

  private static boolean isAlwaysRead(PlanNode node, int spoolId) {
    return node instanceof Apply apply
        ? isAlwaysRead(apply.left(), spoolId)
        : Plans.isScan(node, spoolId)
            || node.getInputs().stream().anyMatch(input -> isAlwaysRead(input, spoolId));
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
  private static Expression createOpaque(Expression value) {
    return Expressions.isVolatile(value) || !Expressions.isSmall(value)
        ? value
        : Predicates.createGuarded(Predicates.createIsNotNull(value), value);
  }
}

package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.convoy.optimizer.binder.SequenceOrder.SequenceCall;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rule for the calls whose order shows: a bound statement raises 0A000 unless each setval,
 * currval, lastval and read of a position has the same order among the changes of its sequence in
 * every plan. No rollback undoes setval, so the number of its calls must be the same too.
 */
final class SequenceCallPositions {
  /** When the calls of an input are made, relative to the rows that it returns. */
  private enum Timing {
    BEFORE_FIRST_ROW,
    ROW_BY_ROW,
    UNKNOWN
  }

  /**
   * A call of {@code node}, as an operator above it sees it. If {@code subqueryResults} is not
   * empty, {@code timing} holds only for the expressions that read one of them. {@code isNested} is
   * whether a subquery expression or a WITH query lies in between.
   */
  private record CallSite(
      SequenceCall call,
      PlanNode node,
      Timing timing,
      List<Column> subqueryResults,
      boolean isNested) {
    CallSite withTiming(Timing newTiming) {
      return new CallSite(call, node, newTiming, subqueryResults, isNested);
    }

    CallSite nestIn(List<Column> results) {
      return new CallSite(call, node, timing, results, true);
    }
  }

  private final BindingContext context;
  private final boolean isPipeline;
  private final boolean hasOrder;
  private final Map<Integer, List<CallSite>> sitesBySpoolId = new HashMap<>();

  private final Map<Integer, PlanNode> producersBySpoolId = new HashMap<>();

  private SequenceCallPositions(BindingContext context, PlanNode plan) {
    this.context = context;
    isPipeline = SequencePipeline.isPipeline(plan);
    hasOrder = containsOrder(plan);
  }

  static void checkPlan(BindingContext context, PlanNode plan) {
    Set<SequenceCall> calls = SequenceOrder.collectAllCalls(plan);
    if (calls.stream()
        .anyMatch(call -> call.isSetval() || calls.stream().anyMatch(call::conflictsWith))) {
      var _ = new SequenceCallPositions(context, plan).checkNode(plan);
    }
  }

  /** Returns the calls of {@code node} and its inputs. */
  private List<CallSite> checkNode(PlanNode node) {
    if (node instanceof With with) {
      producersBySpoolId.put(with.spoolId(), with.producer());
      sitesBySpoolId.put(with.spoolId(), checkNode(with.producer()));
      return checkNode(with.body());
    }
    if (node instanceof SpoolScan scan) {
      return sitesBySpoolId.getOrDefault(scan.spoolId(), List.of()).stream()
          .map(site -> passSite(scan, false, site).nestIn(site.subqueryResults()))
          .toList();
    }
    boolean isOrdered =
        node instanceof Apply apply && GuardedSequenceCalls.isOrdered(context, apply);
    List<CallSite> sites = new ArrayList<>();
    List<PlanNode> inputs = node.getInputs();
    for (int index = 0; index < inputs.size(); index++) {
      List<CallSite> earlierSites =
          sites.stream().filter(site -> !isOrdered || !isFinished(site)).toList();
      for (CallSite site : checkNode(inputs.get(index))) {
        if (site.call().isSetval() && !hasFixedCallCount(node, index == 0, site)) {
          throw SqlException.createUnsupported(
              "setval in a part of the statement that may be evaluated for other rows than it"
                  + " returns");
        }
        for (CallSite other : earlierSites) {
          if (site.call().conflictsWith(other.call())) {
            throw createOrderFailure(site.call(), other.call());
          }
        }
        sites.add(passSite(node, index == 0, site));
      }
    }
    List<Expression> expressions = NodeExpressions.getExpressions(node);
    expressions.forEach(expression -> checkOrder(expression, Set.of(), sites));
    sites.replaceAll(site -> markRead(node, site));
    boolean isRepeated =
        (node instanceof Values values && values.rows().size() > 1)
            || !inputs.stream().allMatch(this::hasAtMostOneRow);
    for (SequenceCall call : Set.copyOf(SequenceOrder.listCalls(expressions))) {
      sites.add(
          new CallSite(
              call,
              node,
              isRepeated ? Timing.ROW_BY_ROW : Timing.BEFORE_FIRST_ROW,
              List.of(),
              false));
    }
    return sites;
  }

  /**
   * Returns whether {@code reader} evaluates the input with {@code site} whole, or {@link
   * GuardedSequenceCalls} can omit the calls that it does not need.
   */
  private boolean hasFixedCallCount(PlanNode reader, boolean isFirstInput, CallSite site) {
    return switch (reader) {
      case Project _, Sort _, Aggregate _, Window _, Expand _, UnionAll _ -> true;
      case Limit limit -> readsWholeInput(limit);
      case Apply apply when GuardedSequenceCalls.isSubquery(apply) ->
          isFirstInput || canGuardCall(apply, site);
      case Apply apply -> apply.condition().equals(Constant.TRUE) && isFixedJoin(apply, site);
      case Join join ->
          join.condition().equals(Constant.TRUE)
              && join.kind() == JoinKind.INNER
              && hasOneRow(isFirstInput ? join.right() : join.left());
      case Filter filter -> SideEffects.isReadFilter(filter) || precedesLateralCall(filter);
      default -> false;
    };
  }

  /** Like PostgreSQL, the optimizer moves a condition on the left input below a lateral join. */
  private static boolean precedesLateralCall(Filter filter) {
    return filter.input() instanceof Apply apply
        && !GuardedSequenceCalls.isSubquery(apply)
        && !SequencePipeline.setsSequence(apply.left())
        && !Expressions.isVolatile(filter.predicate())
        && apply.left().getOutputColumns().containsAll(Expressions.getColumns(filter.predicate()));
  }

  private boolean isFixedJoin(Apply apply, CallSite site) {
    return hasOneRow(apply.left()) || (!site.isNested() && canCallForEachRow(apply, site));
  }

  private boolean canGuardCall(Apply apply, CallSite site) {
    if (apply.kind() == JoinKind.MARK) {
      return false;
    }
    if (apply.guard().equals(Constant.TRUE) && hasOneRow(apply.left())) {
      return true;
    }
    return !site.isNested()
        && (!context.properties.isCorrelated(apply.right()) || canCallForEachRow(apply, site));
  }

  /** The right input runs for its bindings in any order, and the last call decides the position. */
  private boolean canCallForEachRow(Apply apply, CallSite site) {
    return context.properties.isCorrelated(site.node())
        && (!hasOrder || site.call().sequenceName() == null || hasAtMostOneRow(apply.left()));
  }

  private boolean readsWholeInput(Limit limit) {
    if (!(limit.count() instanceof Constant(_, Object count))) {
      return false;
    }
    if (count == null || count.equals(Long.MAX_VALUE)) {
      return true;
    }
    PlanNode source = limit.input();
    while (source instanceof Project project) {
      source = project.input();
    }
    // SelectBinder limits the rows that OFFSET skips and those that it returns together.
    return (Long) count > 0
        && (hasAtMostOneRow(limit.input())
            || countMaxRows(limit.input()) < (Long) count
            || (source instanceof Limit inner
                && inner.count() instanceof Constant(_, Long innerCount)
                && limit.offset() instanceof Constant(_, Long offset)
                && innerCount - offset <= (Long) count));
  }

  /** Returns {@link Long#MAX_VALUE} unless {@code node} consists of single rows. */
  private long countMaxRows(PlanNode node) {
    return switch (node) {
      case Project project -> countMaxRows(project.input());
      case UnionAll union ->
          union.getInputs().stream()
              .mapToLong(this::countMaxRows)
              .reduce(0, LongMath::saturatedAdd);
      default -> hasAtMostOneRow(node) ? 1 : Long.MAX_VALUE;
    };
  }

  /** Returns the {@code site} of an input as the operators above {@code reader} see it. */
  private CallSite passSite(PlanNode reader, boolean isFirstInput, CallSite site) {
    boolean isFinished = site.timing() == Timing.BEFORE_FIRST_ROW;
    return switch (reader) {
      case Project _, Filter _, Expand _ -> site;
      case Aggregate aggregate when aggregate.keys().isEmpty() ->
          new CallSite(
              site.call(), site.node(), Timing.BEFORE_FIRST_ROW, List.of(), site.isNested());
      case Apply apply when !isFirstInput -> {
        boolean dependsOnRow =
            (context.properties.isCorrelated(apply.right()) || !apply.guard().equals(Constant.TRUE))
                && !hasAtMostOneRow(apply.left());
        CallSite passed = isFinished && !dependsOnRow ? site : site.withTiming(Timing.UNKNOWN);
        yield GuardedSequenceCalls.isSubquery(apply)
            ? passed.nestIn(GuardedSequenceCalls.getResults(apply))
            : passed;
      }
      case UnionAll _ -> site.withTiming(Timing.UNKNOWN);
      default -> isFinished ? site : site.withTiming(Timing.UNKNOWN);
    };
  }

  /**
   * A subquery has run once an operator other than a projection of columns has read its result.
   * PostgreSQL moves one that only reads a position up to the reader of the projected column.
   */
  private static CallSite markRead(PlanNode reader, CallSite site) {
    boolean isRead =
        NodeExpressions.getExpressions(reader).stream()
            .filter(expression -> !(expression instanceof Column) || reader instanceof Filter)
            .anyMatch(
                expression ->
                    !Collections.disjoint(
                        Expressions.getColumns(expression), site.subqueryResults()));
    boolean isRenamed = Collections.disjoint(reader.getOutputColumns(), site.subqueryResults());
    if (!site.isNested() || !(isRead || isRenamed)) {
      return site;
    }
    boolean mayMove =
        site.call().readsPosition()
            && !site.subqueryResults().isEmpty()
            && reader instanceof Project;
    return (mayMove ? site.withTiming(Timing.UNKNOWN) : site).nestIn(List.of());
  }

  /**
   * Checks that the calls in {@code expression} follow the {@code inputSites} of their sequences.
   * {@code earlierColumns} are read by the conditions around {@code expression}.
   */
  private void checkOrder(
      Expression expression, Set<Column> earlierColumns, List<CallSite> inputSites) {
    if (!Expressions.usesSequence(expression)) {
      return;
    }
    boolean isOrdered = PlanBuilder.isConditional(expression);
    Set<Column> readColumns = new HashSet<>(earlierColumns);
    List<Expression> operands = expression.getOperands();
    for (int index = 0; index < operands.size(); index++) {
      checkOrder(operands.get(index), isOrdered ? readColumns : earlierColumns, inputSites);
      boolean isBranch = expression instanceof Case && index % 2 == 1;
      if (!isBranch) {
        Expressions.collectColumns(operands.get(index), readColumns);
      }
    }
    SequenceCall call = SequenceOrder.findCall(expression);
    for (CallSite site : inputSites) {
      if (call != null && call.conflictsWith(site.call()) && !precedesCall(site, readColumns)) {
        throw createOrderFailure(call, site.call());
      }
    }
  }

  private static boolean isFinished(CallSite site) {
    return site.timing() == Timing.BEFORE_FIRST_ROW && site.subqueryResults().isEmpty();
  }

  private boolean precedesCall(CallSite site, Set<Column> readColumns) {
    return switch (site.timing()) {
      case BEFORE_FIRST_ROW ->
          site.subqueryResults().isEmpty()
              || !Collections.disjoint(site.subqueryResults(), readColumns);
      case ROW_BY_ROW -> isPipeline;
      case UNKNOWN -> false;
    };
  }

  private boolean hasOneRow(PlanNode node) {
    return switch (node) {
      case SpoolScan scan when producersBySpoolId.containsKey(scan.spoolId()) ->
          hasOneRow(requireNonNull(producersBySpoolId.get(scan.spoolId())));
      case Join join when join.kind() == JoinKind.INNER ->
          join.condition().equals(Constant.TRUE)
              && join.getInputs().stream().allMatch(this::hasOneRow);
      default -> GuardedSequenceCalls.hasRow(node) && hasAtMostOneRow(node);
    };
  }

  private static boolean containsOrder(PlanNode node) {
    return node instanceof Sort
        || (node instanceof Limit limit && !limit.order().isEmpty())
        || node.getInputs().stream().anyMatch(SequenceCallPositions::containsOrder);
  }

  private boolean hasAtMostOneRow(PlanNode node) {
    return context.properties.isUnique(node, Set.of());
  }

  private static String describeCall(SequenceCall call) {
    return call.readsPosition() ? "a read of last_value" : call.functionName();
  }

  private static SqlException createOrderFailure(SequenceCall first, SequenceCall second) {
    return SqlException.createUnsupported(
        "%s in another query level than %s of its sequence"
            .formatted(describeCall(first), describeCall(second)));
  }
}

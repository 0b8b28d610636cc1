package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.Determinism;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Gives each reader of a failing WITH query that only subqueries read a producer of its own, which
 * is evaluated only if the reader is.
 */
final class FailingSpools {
  /** Bounds the copies of WITH queries that read each other, which grow exponentially. */
  private static final int MAX_COPY_COUNT = 64;

  private final RewriteContext context;

  /** Returns the plan of which each reader gets a copy; none if the WITH query stays. */
  private final Function<With, Optional<PlanNode>> findProducer;

  private final Set<Integer> failingSpoolIds = new HashSet<>();
  private int copyCount;

  private FailingSpools(RewriteContext context, Function<With, Optional<PlanNode>> findProducer) {
    this.context = context;
    this.findProducer = findProducer;
  }

  /** Copies the WITH queries whose readers still see the same rows. */
  static PlanNode copyRepeatablePlans(PlanNode plan, RewriteContext context) {
    return copyPlans(
        plan,
        with ->
            Plans.countScans(with.body(), with.spoolId()) <= 1
                || !Plans.containsMatch(
                    with.producer(), part -> !Determinism.isDeterministic(part)),
        context);
  }

  static PlanNode copyNonVolatilePlans(PlanNode plan, RewriteContext context) {
    return copyPlans(plan, _ -> true, context);
  }

  private static PlanNode copyPlans(
      PlanNode plan, Predicate<With> isCopied, RewriteContext context) {
    return new FailingSpools(
            context,
            with ->
                !context.properties.isVolatile(with.producer()) && isCopied.test(with)
                    ? Optional.of(with.producer())
                    : Optional.empty())
        .moveToReaders(plan);
  }

  /**
   * Makes each reader raise {@code failure} when it is reached. A volatile WITH query cannot be
   * copied, but a result for which none is reached does not depend on its rows.
   */
  static PlanNode raiseInReaders(PlanNode plan, SqlException failure, RewriteContext context) {
    Expression raise =
        DeferredErrors.createRaise(Constant.TRUE, failure.getState(), failure.getMessage());
    // With two rows and computed columns, no rewrite derives a key or a constant.
    PlanNode rows = new Filter(new Values(List.of(), List.of(List.of(), List.of())), raise);
    return new FailingSpools(
            context,
            with ->
                Optional.of(
                    new Project(
                        rows,
                        with.producer().getOutputColumns().stream()
                            .map(
                                column ->
                                    new Assignment(
                                        column,
                                        Predicates.createGuarded(
                                            raise, Predicates.createNull(column.type()))))
                            .toList())))
        .moveToReaders(plan);
  }

  private PlanNode moveToReaders(PlanNode original) {
    if (original instanceof With with
        && Plans.containsMatch(
            with.producer(),
            part ->
                part instanceof SpoolScan scan
                    ? failingSpoolIds.contains(scan.spoolId())
                    : PlanProperties.canNodeFail(part))) {
      failingSpoolIds.add(with.spoolId());
    }
    PlanNode node = Plans.mapInputs(original, this::moveToReaders);
    if (!(node instanceof With with)
        || !failingSpoolIds.contains(with.spoolId())
        || isAlwaysRead(with.body(), with.spoolId())) {
      return node;
    }
    int readerCount = Plans.countScans(with.body(), with.spoolId());
    Optional<PlanNode> copied = findProducer.apply(with);
    if (copyCount + readerCount > MAX_COPY_COUNT || copied.isEmpty()) {
      return node;
    }
    copyCount += readerCount;
    return Plans.rewriteBottomUp(
        with.body(),
        part -> {
          if (!(part instanceof SpoolScan scan) || scan.spoolId() != with.spoolId()) {
            return part;
          }
          PlanCopier.Copy producer = PlanCopier.copy(copied.get(), context.ids);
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
}

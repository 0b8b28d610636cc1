package dev.convoy.optimizer.feedback;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Scan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Sets the limits past which a running plan is reconsidered. They lie well above the estimates, and
 * above the sizes that do no harm.
 */
public final class ExchangeLimits {
  /** With this threshold every exchange exceeds its limits, whatever its estimates. For tests. */
  public static final long FORCED_ROW_COUNT = 1;

  private static final double MIN_ROW_COUNT_ERROR = 16;
  private static final double MIN_FREQUENCY_ERROR = 3;

  /**
   * A join that tests a residual condition takes quadratic time in the error of its inputs. So the
   * scans below it may exceed their estimates by this factor at most, if that is less than the
   * minimum row count, and at least its {@link #MIN_PAIRED_ROW_FRACTION}.
   */
  private static final double MAX_PAIRED_ROW_ERROR = 256;

  private static final double MIN_PAIRED_ROW_FRACTION = 1.0 / 32;

  /** A key with this fraction of the mean load makes its receiver 1.3 times as busy as the mean. */
  private static final double MAX_KEY_LOAD = 0.3;

  private final Iterator<OptimizedPlan.NodeEstimate> estimates;
  private final CostModel model;
  private final long minRowCount;
  private final List<ExchangeLimit> limits = new ArrayList<>();

  private ExchangeLimits(OptimizedPlan plan, CostModel model, long minRowCount) {
    this.estimates = plan.estimates().iterator();
    this.model = model;
    this.minRowCount = minRowCount;
  }

  /**
   * Returns the limits of the exchanges of {@code plan}. A receiver may get {@code minRowCount}
   * rows, or that many of one key.
   */
  public static List<ExchangeLimit> computeLimits(
      OptimizedPlan plan, CostModel model, long minRowCount) {
    ExchangeLimits collector = new ExchangeLimits(plan, model, minRowCount);
    collector.visitNode(plan.plan().root(), new Placement.Coordinator(), false);
    return List.copyOf(collector.limits);
  }

  /** {@code isPaired} says whether a join above {@code node} tests a residual condition. */
  private void visitNode(PlanNode node, Placement placement, boolean isPaired) {
    OptimizedPlan.NodeEstimate estimate = estimates.next();
    if (node instanceof Exchange exchange) {
      limits.add(
          computeLimit(
              exchange, estimate, model.getWidth(placement), isPaired && isScan(exchange.input())));
    }
    node.getInputs()
        .forEach(
            input ->
                visitNode(
                    input,
                    node instanceof Exchange exchange ? exchange.source() : placement,
                    isPaired
                        || (node instanceof HashJoin join
                            && !join.residual().equals(Constant.TRUE))));
  }

  private static boolean isScan(PlanNode node) {
    return node instanceof Scan
        || ((node instanceof Project || node instanceof Filter)
            && isScan(node.getInputs().getFirst()));
  }

  private ExchangeLimit computeLimit(
      Exchange exchange, OptimizedPlan.NodeEstimate estimate, int width, boolean isPairedScan) {
    boolean isHashed = !exchange.routing().getHashKeys().isEmpty();
    boolean canSpread =
        isHashed
            && width > 1
            && !(exchange.routing() instanceof Routing.Relayed)
            && !(exchange.routing() instanceof Routing.SkewedHash skewed
                && skewed.replicatesFrequent());
    if (minRowCount == FORCED_ROW_COUNT) {
      return new ExchangeLimit(exchange.exchangeId(), 1, canSpread ? 1 : Long.MAX_VALUE);
    }
    double harmlessRowCount = (double) minRowCount * (isHashed ? width : 1);
    if (isPairedScan) {
      harmlessRowCount =
          Math.clamp(
              MAX_PAIRED_ROW_ERROR * estimate.rowCount(),
              MIN_PAIRED_ROW_FRACTION * minRowCount,
              harmlessRowCount);
    }
    double keyFraction =
        Math.max(
            MAX_KEY_LOAD / width,
            exchange.routing() instanceof Routing.Hash
                ? MIN_FREQUENCY_ERROR * estimate.maxKeyFrequency()
                : 0);
    return new ExchangeLimit(
        exchange.exchangeId(),
        (long) Math.max(MIN_ROW_COUNT_ERROR * estimate.rowCount(), harmlessRowCount),
        canSpread && keyFraction < 1
            ? (long) Math.max(keyFraction * estimate.rowCount(), (double) minRowCount)
            : Long.MAX_VALUE);
  }
}

package dev.convoy.distributed.exchange;

import dev.convoy.execution.operator.UnaryOperatorBase;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.Routing;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of one sender through, and reports them when they exceed the sender's share of a
 * limit, and again at each doubling. It never waits for a reply.
 */
public final class ExchangeMonitor extends UnaryOperatorBase {
  /**
   * Keys are listed from this fraction of their limit on, so that one report names all that will
   * matter.
   */
  private static final int LISTED_KEY_DIVISOR = 4;

  private final int exchangeId;
  private final BooleanSupplier hasUniqueKeys;
  private final Consumer<ExchangeObservation> reporter;
  private final @Nullable KeySampler sampler;
  private long rowCount;
  private long nextRowCount;
  private long nextKeyRowCount;

  public ExchangeMonitor(
      BatchSource input,
      Exchange exchange,
      ExchangeLimit limit,
      int senderCount,
      BooleanSupplier hasUniqueKeys,
      Consumer<ExchangeObservation> reporter) {
    super(input);
    this.exchangeId = exchange.exchangeId();
    this.hasUniqueKeys = hasUniqueKeys;
    this.reporter = reporter;
    nextRowCount = Math.ceilDiv(limit.rowCount(), senderCount);
    nextKeyRowCount = Math.ceilDiv(limit.keyRowCount(), senderCount);
    sampler =
        limit.keyRowCount() == Long.MAX_VALUE
            ? null
            : new KeySampler(
                exchange.getOutputColumns(),
                exchange.routing().getHashKeys(),
                exchange.routing() instanceof Routing.SkewedHash skewed
                    ? skewed.frequentValues()
                    : List.of(),
                Math.ceilDiv(nextKeyRowCount, LISTED_KEY_DIVISOR));
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = input.readBatch();
    if (batch == null) {
      return null;
    }
    rowCount += batch.getRowCount();
    long keyRowCount = 0;
    if (sampler != null) {
      sampler.addRows(batch);
      keyRowCount = sampler.getMaxRowCount();
    }
    if (rowCount >= nextRowCount || keyRowCount >= nextKeyRowCount) {
      nextRowCount = Math.max(nextRowCount, 2 * rowCount);
      nextKeyRowCount = Math.max(nextKeyRowCount, 2 * keyRowCount);
      reporter.accept(
          new ExchangeObservation(
              exchangeId,
              rowCount,
              hasUniqueKeys.getAsBoolean(),
              sampler == null ? List.of() : sampler.getFrequentKeys()));
    }
    return batch;
  }
}

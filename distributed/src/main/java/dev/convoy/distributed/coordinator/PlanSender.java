package dev.convoy.distributed.coordinator;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.distributed.worker.AttemptStart;
import dev.convoy.distributed.worker.TemplateCache;
import dev.convoy.plan.template.PlanDigest;
import dev.convoy.plan.template.PlanTemplate;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests that run a plan. A request omits the template if this coordinator has seen its
 * node accept it. If the node has evicted it since, the request is sent once more with the
 * template, so it takes at most two round trips. Thread-safe.
 */
final class PlanSender {
  private static final int MAX_TEMPLATE_COUNT = 1024;
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final Transport transport;
  private final LoadingCache<PlanDigest, Holders> holdersByDigest =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_TEMPLATE_COUNT)
          .expireAfterWrite(RETENTION)
          .build(CacheLoader.from(Holders::new));

  /** The nodes that are expected to have one template. */
  private static final class Holders {
    @GuardedBy("this")
    private final BitSet acceptingNodeIds = new BitSet();

    // These get the template each time: their caches may be too small for the workload.
    @GuardedBy("this")
    private final BitSet evictingNodeIds = new BitSet();

    synchronized boolean contains(int nodeId) {
      return acceptingNodeIds.get(nodeId) && !evictingNodeIds.get(nodeId);
    }

    synchronized void recordAcceptance(int nodeId) {
      acceptingNodeIds.set(nodeId);
    }

    synchronized void recordEviction(int nodeId) {
      evictingNodeIds.set(nodeId);
    }
  }

  /** An {@link AttemptStart} whose template is not encoded yet. */
  record Request(
      long attemptId,
      PlanTemplate template,
      byte[] encodedInvocation,
      Map<Integer, byte[]> readTokens) {
    private AttemptStart createMessage(boolean includesTemplate) {
      return new AttemptStart(
          attemptId,
          template.getDigest(),
          includesTemplate ? template.getEncoding() : null,
          encodedInvocation,
          readTokens);
    }
  }

  PlanSender(Transport transport) {
    this.transport = transport;
  }

  /** {@code timeout} applies to each round trip, and {@code counters} count each. */
  <R> CompletableFuture<R> sendRequest(
      int nodeId,
      Endpoint<AttemptStart, R> endpoint,
      Request request,
      @Nullable Duration timeout,
      TrafficCounters counters) {
    Function<Boolean, CompletableFuture<R>> caller =
        includesTemplate ->
            transport.call(
                nodeId, endpoint, request.createMessage(includesTemplate), timeout, counters);
    if (!TemplateCache.isCacheable(request.template().getEncoding())) {
      return caller.apply(true);
    }
    Holders holders = holdersByDigest.getUnchecked(request.template().getDigest());
    if (!holders.contains(nodeId)) {
      return caller
          .apply(true)
          .thenApply(
              reply -> {
                holders.recordAcceptance(nodeId);
                return reply;
              });
    }
    return caller
        .apply(false)
        .exceptionallyCompose(
            failure -> {
              if (SqlException.from(failure).getState() != SqlState.CACHED_PLAN_EVICTED) {
                return CompletableFuture.failedFuture(failure);
              }
              holders.recordEviction(nodeId);
              return caller.apply(true);
            });
  }
}

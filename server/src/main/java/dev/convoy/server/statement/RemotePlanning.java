package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.VectorHasher;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the nodes without shards plan for the data nodes of a large cluster. A data node there plans
 * so rarely that its optimizer is uncompiled and outside the CPU's caches
 * (journal/decisions/optimizer/remote_planning.md). After any refusal or failure, the caller plans
 * by itself.
 */
public final class RemotePlanning {
  private static final int MAX_REQUEST_BYTES = 16 << 10;
  // Several times the interval between two queries of one coordinator.
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Transport transport;
  private final Supplier<List<Integer>> plannerIds;
  private final Duration timeout;
  private final Map<Integer, Long> failureNanosByNode = new ConcurrentHashMap<>();
  private volatile @Nullable PlanningBasis basis;

  /** A request that has been sent. */
  public static final class PendingPlan {
    private final CompletableFuture<Optional<PlanningService.Reply>> reply;

    private PendingPlan(CompletableFuture<Optional<PlanningService.Reply>> reply) {
      this.reply = reply;
    }

    /**
     * Waits for the plan. Returns nothing unless it is one for {@code query}, which the caller has
     * bound in a snapshot with {@code catalog} and {@code shardCount}.
     */
    Optional<RemotePlan> awaitPlan(BoundQuery query, Catalog catalog, int shardCount) {
      return BindingDigest.compute(query, shardCount)
          .flatMap(
              binding ->
                  reply
                      .join()
                      .map(encoded -> RecordCodec.decode(encoded.bytes(), RemotePlan.class))
                      .filter(plan -> plan.isReplyFor(binding, catalog)));
    }
  }

  RemotePlanning(Transport transport, Supplier<List<Integer>> plannerIds, Duration timeout) {
    this.transport = transport;
    this.plannerIds = plannerIds;
    this.timeout = timeout;
  }

  /** Sets the basis of later requests, which are sent before their snapshot has been read. */
  void setBasis(PlanningBasis latestBasis) {
    // A negative version is private to a transaction.
    if (latestBasis.catalogVersion() >= 0) {
      basis = latestBasis;
    }
  }

  /** Sends a {@link PlanRequest} without blocking. Returns nothing if this node is to plan. */
  public Optional<PendingPlan> requestPlan(
      String sql,
      List<Constant> parameters,
      Settings settings,
      EvaluationContext evaluation,
      boolean isWarmUp) {
    PlanningBasis knownBasis = basis;
    if (knownBasis == null || !knownBasis.mayPlanRemotely(settings)) {
      return Optional.empty();
    }
    PlanRequest request =
        new PlanRequest(
            sql,
            parameters,

            // The snapshot is not read yet, so the caller checks how the names were resolved.
            SearchPath.parse(settings.getValue(Setting.SEARCH_PATH), SchemaNames.PUBLIC, _ -> true),
            knownBasis.createEnvironment(settings),
            evaluation);
    List<Integer> availableIds = plannerIds.get().stream().filter(this::isAvailable).toList();
    if (availableIds.isEmpty() || request.estimateBytes() > MAX_REQUEST_BYTES) {
      return Optional.empty();
    }
    // Equal queries go to the node that has cached their plan.
    int plannerId =
        availableIds.get(
            Math.floorMod(
                VectorHasher.hashLong(
                    Objects.hash(sql, parameters.stream().map(Constant::value).toList())),
                availableIds.size()));
    return Optional.of(
        new PendingPlan(
            transport
                .call(
                    plannerId,
                    isWarmUp ? PlanningService.WARM_UP_ENDPOINT : PlanningService.ENDPOINT,
                    request,
                    timeout)
                .handle(
                    (reply, failure) -> {
                      if (failure != null
                          && !isWarmUp
                          && SqlException.from(failure).getState() == SqlState.CONNECTION_FAILURE) {
                        failureNanosByNode.put(plannerId, System.nanoTime());
                      }
                      return Optional.ofNullable(reply);
                    })));
  }

  private boolean isAvailable(int nodeId) {
    Long failureNanos = failureNanosByNode.get(nodeId);
    return transport.isReachable(nodeId)
        && (failureNanos == null || System.nanoTime() - failureNanos > AVOIDANCE_NANOS);
  }
}

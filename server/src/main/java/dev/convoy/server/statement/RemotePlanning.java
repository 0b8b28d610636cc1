package dev.convoy.server.statement;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the nodes without shards plan for the data nodes of a large cluster. A data node there plans
 * so rarely that its optimizer is uncompiled and outside the CPU's caches
 * (journal/remote_planning.md). After any refusal or failure, the caller plans by itself.
 */
public final class RemotePlanning implements AutoCloseable {
  private static final Endpoint<Encoded, Encoded> ENDPOINT =
      new Endpoint<>("query.plan", TrafficClass.INTERACTIVE, Encoded.class, Encoded.class);
  private static final int MAX_REQUEST_BYTES = 64 << 10;
  private static final int MAX_QUEUED_COUNT = 6;
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Transport transport;
  private final Supplier<VersionedCatalog> catalogReader;
  private final PlanCache cache;
  private final Duration timeout;
  private final Map<Integer, Long> failureNanosByNode = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor planner =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_COUNT),
          Thread.ofPlatform().daemon().name("planner").factory(),
          (_, _) -> {
            throw createRefusal("its queue is full");
          });
  // Only the planner's thread uses it.
  private @Nullable VersionedCatalog latest;

  record VersionedCatalog(Catalog catalog, long version) {
    static VersionedCatalog read(Cluster cluster) {
      try (Snapshot snapshot = cluster.acquireSnapshot()) {
        return new VersionedCatalog(snapshot.getCatalog(), snapshot.getCatalogVersion());
      }
    }
  }

  /** A record in an encoding that keeps shared subplans shared. */
  record Encoded(byte[] bytes) {}

  /** {@code timeout} limits both the wait for a plan and the planner's search. */
  RemotePlanning(
      Transport transport,
      Supplier<VersionedCatalog> catalogReader,
      PlanCache cache,
      Duration timeout) {
    this.transport = transport;
    this.catalogReader = catalogReader;
    this.cache = cache;
    this.timeout = timeout;
    transport.registerHandler(
        ENDPOINT,
        (_, request) -> {
          long arrivalNanos = System.nanoTime();
          return CompletableFuture.supplyAsync(() -> planRequest(request, arrivalNanos), planner);
        });
  }

  /** Asks one of {@code plannerIds}, and runs {@code requestCounter} if it sends a request. */
  Optional<PlanCache.Entry> requestPlan(
      PlanRequest request, List<Integer> plannerIds, Runnable requestCounter) {
    List<Integer> availableIds = plannerIds.stream().filter(this::isAvailable).toList();
    byte[] bytes = RecordCodec.encodeSharing(request);
    if (availableIds.isEmpty() || bytes.length > MAX_REQUEST_BYTES) {
      return Optional.empty();
    }
    int plannerId = availableIds.get(ThreadLocalRandom.current().nextInt(availableIds.size()));
    requestCounter.run();
    try {
      Encoded reply = transport.call(plannerId, ENDPOINT, new Encoded(bytes), timeout).join();
      return Optional.of(RecordCodec.decode(reply.bytes(), PlanCache.Entry.class));
    } catch (CompletionException failure) {
      if (SqlException.from(failure).getState() == SqlState.CONNECTION_FAILURE) {
        failureNanosByNode.put(plannerId, System.nanoTime());
      }
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    planner.shutdownNow();
  }

  private boolean isAvailable(int nodeId) {
    Long failureNanos = failureNanosByNode.get(nodeId);
    return transport.isReachable(nodeId)
        && (failureNanos == null || System.nanoTime() - failureNanos > AVOIDANCE_NANOS);
  }

  private Encoded planRequest(Encoded encoded, long arrivalNanos) {
    PlanRequest request = RecordCodec.decode(encoded.bytes(), PlanRequest.class);
    Catalog current = getCatalog(request.environment().catalogVersion());
    if (!request.hasTablesIn(current)) {
      throw createRefusal("its tables differ");
    }
    Runnable timeoutCheck =
        () -> {
          if (System.nanoTime() - arrivalNanos > timeout.toNanos()) {
            throw createRefusal("the search exceeded " + timeout.toMillis() + " ms");
          }
        };
    return new Encoded(
        RecordCodec.encodeSharing(
            Cancellation.callWithCheck(timeoutCheck, () -> request.findPlan(current, cache))));
  }

  private Catalog getCatalog(long minVersion) {
    if (latest == null || latest.version() < minVersion) {
      latest = catalogReader.get();
    }
    return latest.catalog();
  }

  private static SqlException createRefusal(String reason) {
    return new SqlException(
        SqlState.QUERY_CANCELED, "the planning node refuses the query: " + reason);
  }
}

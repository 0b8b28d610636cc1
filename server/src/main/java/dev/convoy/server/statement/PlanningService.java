package dev.convoy.server.statement;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.server.system.SystemFunctions;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the {@link PlanRequest}s of other nodes. */
public final class PlanningService implements AutoCloseable {
  static final Endpoint<PlanRequest, Reply> ENDPOINT =
      new Endpoint<>("query.plan", TrafficClass.INTERACTIVE, PlanRequest.class, Reply.class);
  // For replayed queries, which compile the planner's code and fill its caches.
  static final Endpoint<PlanRequest, Reply> WARM_UP_ENDPOINT =
      new Endpoint<>(
          "query.plan.warm-up", TrafficClass.INTERACTIVE, PlanRequest.class, Reply.class);
  private static final int MAX_QUEUED_COUNT = 6;
  private static final int MAX_REPLY_BYTES = 1 << 20;

  private final Supplier<VersionedCatalog> catalogReader;
  private final PlanCache plans;

  private final Duration timeout;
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
  private volatile boolean isWarmingUp;
  // Only the planner's thread uses it.
  private @Nullable VersionedCatalog latest;

  record VersionedCatalog(Catalog catalog, long version) {
    static VersionedCatalog read(Cluster cluster) {
      try (Snapshot snapshot = cluster.acquireSnapshot()) {
        return new VersionedCatalog(snapshot.getCatalog(), snapshot.getCatalogVersion());
      }
    }
  }

  /** A {@link RemotePlan} in an encoding that keeps shared subplans shared. */
  @Tag("Reply")
  record Reply(byte[] bytes) {}

  /** {@code timeout} limits the time from a request's arrival to its plan. */
  PlanningService(
      Transport transport,
      Supplier<VersionedCatalog> catalogReader,
      PlanCache plans,
      Duration timeout) {
    this.catalogReader = catalogReader;
    this.plans = plans;
    this.timeout = timeout;
    transport.registerHandler(WARM_UP_ENDPOINT, (_, request) -> handleRequest(request));
    transport.registerHandler(
        ENDPOINT,
        (_, request) -> {
          if (isWarmingUp) {
            throw new SqlException(
                SqlState.CONNECTION_FAILURE,
                "node " + transport.getLocalNodeId() + " is warming up");
          }
          return handleRequest(request);
        });
  }

  /** While set, clients' queries are refused: their coordinators would plan them sooner. */
  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  @Override
  public void close() {
    planner.shutdownNow();
  }

  private CompletableFuture<Reply> handleRequest(PlanRequest request) {
    long arrivalNanos = System.nanoTime();
    Runnable timeoutCheck =
        () -> {
          if (System.nanoTime() - arrivalNanos > timeout.toNanos()) {
            throw createRefusal("planning exceeded " + timeout.toMillis() + " ms");
          }
        };
    return CompletableFuture.supplyAsync(
        () -> Cancellation.callWithCheck(timeoutCheck, () -> computeReply(request)), planner);
  }

  private Reply computeReply(PlanRequest request) {
    long catalogVersion = request.environment().catalogVersion();
    if (latest == null || latest.version() != catalogVersion) {
      latest = catalogReader.get();
    }
    return planQuery(request, latest);
  }

  private Reply planQuery(PlanRequest request, VersionedCatalog current) {
    PlanEnvironment environment = request.environment().withCatalogVersion(current.version());
    // No session has this name as its temporary schema.
    Catalog catalog =
        environment
            .falseStatistics()
            .applyTo(new SystemCatalog(current.catalog(), QualifiedName.TEMPORARY_SCHEMA));
    Set<RelationRead> reads = new LinkedHashSet<>();
    BoundQuery query =
        SessionlessBinder.bindSelect(
            parseQuery(request.sql()),
            request.parameters(),
            SystemFunctions::findSessionlessFunction,
            Map.of(),
            catalog,
            request.searchPath(),
            request.evaluation(),
            reads);
    BindingDigest binding =
        BindingDigest.compute(query, environment.settings().shardCount())
            .orElseThrow(() -> createRefusal("its bound plan is too large"));
    BoundQuery prepared = ErrorConfirmation.prepareQuery(query, request.evaluation());
    ExecutablePlan plan =
        BoundQueryLookup.getPlan(
            plans, prepared, catalog, environment, request.evaluation(), false);
    byte[] bytes =
        RecordCodec.encodeSharing(
            RemotePlan.create(binding, List.copyOf(reads), current.catalog(), plan));
    if (bytes.length > MAX_REPLY_BYTES) {
      throw createRefusal("its plan has " + bytes.length + " bytes");
    }
    return new Reply(bytes);
  }

  private static Statement.Select parseQuery(String sql) {
    return (Statement.Select)
        switch (SqlParser.parseStatements(sql).getFirst().statement()) {
          case Statement.Prepare prepare -> prepare.statement();
          case Statement.DeclareCursor declare -> declare.query();
          case Statement statement -> statement;
        };
  }

  private static SqlException createRefusal(String reason) {
    return new SqlException(
        SqlState.QUERY_CANCELED, "the planning node refuses the query: " + reason);
  }
}

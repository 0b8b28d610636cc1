package dev.convoy.cluster.reshard;

import com.google.common.base.Stopwatch;
import dev.convoy.cluster.ReshardStatus;
import dev.convoy.cluster.Resharding;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.ShardSize;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.gateway.StepDispatcher;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataService;
import dev.convoy.cluster.metadata.MetadataState;
import dev.convoy.cluster.metadata.ReshardCommand;
import dev.convoy.cluster.metadata.ReshardProgress;
import dev.convoy.cluster.placement.ShardLayout;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes an operator's requests to the metadata leader, and serves them while this node leads. */
public final class Resharder implements Resharding {
  private static final Logger LOG = LoggerFactory.getLogger(Resharder.class);
  private static final Endpoint<Request, Reply> CONTROL =
      new Endpoint<>("reshard.control", TrafficClass.CONTROL, Request.class, Reply.class);
  private static final Duration MAX_BUILD_DELAY = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  /** A new era of the metadata group skips the group ids that its lost entries may have used. */
  private static final int GROUP_IDS_PER_ERA = 100_000;

  /** The delete marks that a resharding retains may be the cause, which only its end removes. */
  private static final int MAX_MEMORY_FAILURE_COUNT = 20;

  private final LeaderClient leaders;
  private final ReshardServices services;
  private final AtomicInteger memoryFailureCount = new AtomicInteger();
  private final AtomicBoolean isCatchingUp = new AtomicBoolean();
  private CompletableFuture<Void> run = CompletableFuture.allOf();
  private volatile @Nullable String lastError;

  @Tag("ReshardRequest")
  sealed interface Request {}

  @Tag("StartResharding")
  record Start(int shardCount) implements Request {}

  @Tag("CancelResharding")
  record Cancel() implements Request {}

  @Tag("DescribeResharding")
  record Describe() implements Request {}

  @Tag("ReshardReply")
  record Reply(@Nullable ReshardStatus status) {}

  public Resharder(Transport transport, LeaderClient leaders, ReshardServices services) {
    this.leaders = leaders;
    this.services = services;
    leaders.relayEndpoints(CONTROL);
    transport.registerHandler(
        CONTROL,
        (_, request) ->
            CompletableFuture.supplyAsync(() -> serveRequest(request), Thread::startVirtualThread));
  }

  @Override
  public void startResharding(int shardCount) {
    if (shardCount < 1 || shardCount > ShardMap.MAX_SHARD_COUNT) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "shard count %d is not between 1 and %d".formatted(shardCount, ShardMap.MAX_SHARD_COUNT));
    }
    var _ = sendRequest(new Start(shardCount));
  }

  @Override
  public void cancelResharding() {
    var _ = sendRequest(new Cancel());
  }

  @Override
  public Optional<ReshardStatus> findStatus() {
    return Optional.ofNullable(sendRequest(new Describe()).status());
  }

  private Reply sendRequest(Request request) {
    return Futures.await(
        leaders.callQueued(
            Topology.METADATA_GROUP_ID,
            MetadataClient.TIMEOUT,
            attempt -> attempt.send(CONTROL, request, REPLY_TIMEOUT)));
  }

  private Reply serveRequest(Request request) {
    MetadataService.Leadership leadership = services.metadataService().getLeadership();
    MetadataState state = leadership.state();
    if (Futures.await(services.gateway().readMetadata()).index()
        > state.getMark().position().index()) {
      throw Futures.createUnavailable("this node no longer leads the metadata group");
    }
    switch (request) {
      case Start(int shardCount) -> serveStart(leadership, shardCount);
      case Cancel _ ->
          services
              .findRunningResharding()
              .ifPresent(
                  progress ->
                      services.executeCommand(progress.target(), new ReshardCommand.Cancel(null)));
      case Describe _ -> {}
    }
    return new Reply(state.findReshardProgress().map(this::describeProgress).orElse(null));
  }

  private synchronized void serveStart(MetadataService.Leadership leadership, int shardCount) {
    Topology topology = leadership.state().getTopology();
    ShardLayout layout = topology.getLayout();
    ShardMap running = layout.target();
    if (running != null && running.shardCount() != shardCount) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a resharding to %d shards is running; wait for it, or run 'convoy admin reshard --cancel'"
              .formatted(running.shardCount()));
    }
    if (running == null && layout.current().shardCount() != shardCount) {
      int firstGroupId =
          Math.max(
              layout.computeNextGroupId(),
              Math.toIntExact(services.metadata().getEra() * GROUP_IDS_PER_ERA));
      // A new leader answers once the reachable nodes have reported their free space.
      Futures.await(services.metadata().getStatus());
      clearFailures();
      services.executeCommand(
          new ShardMap(firstGroupId, firstGroupId, shardCount),
          new ReshardCommand.Start(
              TargetPlacement.placeShards(
                  topology,
                  shardCount,
                  estimateReplicaBytes(layout.current(), shardCount),
                  leadership.spareBytes().get())));
    }
  }

  private long estimateReplicaBytes(ShardMap source, int shardCount) {
    List<ShardSize> sizes =
        Futures.await(
            Futures.collectAll(
                source.listGroupIds().stream().map(services.shards()::measureShard).toList()));
    CatalogContents schema = services.gateway().readSchema();
    return TargetPlacement.estimateReplicaBytes(
        sizes,
        id ->
            schema
                .findTable(id)
                .filter(table -> table.distribution() == TableDistribution.REPLICATED)
                .isPresent(),
        shardCount);
  }

  private ReshardStatus describeProgress(ReshardProgress progress) {
    if (progress.endState() == null) {
      try (Snapshot snapshot = services.gateway().acquireSnapshot()) {
        return new PassPlanner(snapshot, progress).describeProgress(lastError);
      }
    }
    return new ReshardStatus(
        progress.source(),
        progress.target(),
        progress.endState(),
        0,
        0,
        progress.passCount(),
        progress.failure());
  }

  /**
   * Continues an unfinished resharding. Call from one thread while this node leads the metadata
   * group.
   */
  public void resumeResharding(MetadataState state) {
    ShardMap target =
        state
            .findReshardProgress()
            .filter(progress -> progress.endState() == null)
            .map(ReshardProgress::target)
            .orElse(null);
    if (target != null && run.isDone()) {
      run = CompletableFuture.runAsync(() -> runResharding(target), Thread::startVirtualThread);
    }
  }

  /**
   * Delays a new index build while the switch is near, since overlapping builds could prevent it
   * forever.
   */
  public void awaitImminentSwitch() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (isCatchingUp.get() && stopwatch.elapsed().compareTo(MAX_BUILD_DELAY) < 0) {
      Futures.await(Futures.delay(POLL_INTERVAL.toMillis()));
    }
  }

  private void clearFailures() {
    lastError = null;
    memoryFailureCount.set(0);
  }

  private void runResharding(ShardMap target) {
    try {
      new ReshardRun(
              services,
              target,
              services.metadataService().getLeadership().commitGate(),
              isCatchingUp)
          .copyAndSwitch(this::clearFailures);
    } catch (RuntimeException e) {
      SqlException failure = SqlException.from(e);
      lastError = failure.getMessage();
      if ((StepDispatcher.isTransient(failure)
              || (failure.getState() == SqlState.OUT_OF_MEMORY
                  && memoryFailureCount.incrementAndGet() < MAX_MEMORY_FAILURE_COUNT))
          && !services.dispatcher().isPermanentCorruption(failure)) {
        LOG.warn("The resharding was interrupted: {}", failure.getMessage());
      } else {
        // The cancellation deletes the new shards, which may have the last rows of a lost shard.
        services.requireMajorities(
            services.metadataService().getLeadership().state().getTopology().getLayout().current());
        LOG.warn("The resharding failed", failure);
        services.executeCommand(target, new ReshardCommand.Cancel(failure.getMessage()));
      }
    }
  }
}

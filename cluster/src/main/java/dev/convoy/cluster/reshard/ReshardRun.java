package dev.convoy.cluster.reshard;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.CommitGate;
import dev.convoy.cluster.metadata.CopyPass;
import dev.convoy.cluster.metadata.ReshardCommand;
import dev.convoy.cluster.metadata.ReshardProgress;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of the metadata leader to fill {@code target} and to switch to it. */
record ReshardRun(
    ReshardServices services, ShardMap target, CommitGate gate, AtomicBoolean isCatchingUp) {
  private static final Logger LOG = LoggerFactory.getLogger(ReshardRun.class);

  /** Bounds the definitions in a log entry. */
  private static final int MAX_PASS_ITEM_COUNT = 64;

  private static final Duration INDEX_POLL_INTERVAL = Duration.ofSeconds(1);

  /** Returns after the switch. After a failure, another run resumes from the logged progress. */
  void copyAndSwitch(Runnable roundListener) {
    copyRemainingUnits();
    GatePolicy policy = new GatePolicy();
    try {
      while (true) {
        if (!gate.isClosed()) {
          // A round need not write to every new group, and none may lack a majority at the switch.
          services.requireMajorities(target);
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        boolean isComplete = runRound();
        roundListener.run();
        if (isComplete) {
          LOG.info(
              "Resharding: copied the changes in {} ms{}",
              stopwatch.elapsed().toMillis(),
              gate.isClosed() ? ", with delayed commits" : "");
          if (gate.isClosed()) {
            policy.recordDelay(stopwatch.elapsed());
          } else {
            policy.recordRound(stopwatch.elapsed()).ifPresent(gate::closeFor);
          }
          // After a rejection, the next round has all commits that passed the gate before.
          if (trySwitchMaps()) {
            LOG.info("The cluster now has {} shards", target.shardCount());
            return;
          }
        }
      }
    } finally {
      gate.open();
      isCatchingUp.set(false);
    }
  }

  /**
   * Copies all changes, so that the horizon can advance, and then one large table or index. Returns
   * whether the target map lacks only the commits since the start of the round.
   */
  private boolean runRound() {
    List<Long> changedIds;
    Optional<CopyPass.Item> largeItem;
    boolean isIndexBuilding;
    try (Snapshot snapshot = services.gateway().acquireSnapshot()) {
      PassPlanner planner = new PassPlanner(snapshot, readProgress());
      List<CopyPass.Item> items = planner.listStaleItems();
      changedIds =
          items.stream()
              .filter(item -> !planner.isLargeCopy(item))
              .map(CopyPass.Item::getStorageId)
              .toList();
      largeItem = items.stream().filter(planner::isLargeCopy).findFirst();
      isIndexBuilding = planner.isIndexBuilding();
      isCatchingUp.compareAndSet(false, largeItem.isEmpty());
    }
    boolean isComplete = largeItem.isEmpty() && !isIndexBuilding;
    if (!isComplete) {
      gate.open();
    }
    Lists.partition(changedIds, MAX_PASS_ITEM_COUNT).forEach(this::runPass);
    if (largeItem.isPresent()) {
      copyLargeItem(largeItem.get());
    } else if (isIndexBuilding) {
      Futures.await(Futures.delay(INDEX_POLL_INTERVAL.toMillis()));
    }
    return isComplete;
  }

  private void copyLargeItem(CopyPass.Item item) {
    LOG.info("Resharding: copying {}", item.getStorage().name());
    if (item.index() != null && target.shardCount() > readProgress().source().shardCount()) {
      // A key that fits into an old shard can overload a smaller one.
      services.keySpreader().accept(item.index(), target.shardCount());
    }
    runPass(List.of(item.getStorageId()));
  }

  private void runPass(List<Long> storageIds) {
    // The snapshot holds back the horizon until the logged pass does.
    try (Snapshot snapshot = services.gateway().acquireSnapshot()) {
      PassPlanner planner = new PassPlanner(snapshot, readProgress());
      List<CopyPass.Item> items =
          planner.listStaleItems().stream()
              .filter(item -> storageIds.contains(item.getStorageId()))
              .toList();
      if (items.isEmpty()) {
        return;
      }
      CopyPass pass = planner.planPass(items, services.dispatcher().collectWorkerIds().size());
      services.executeCommand(target, new ReshardCommand.BeginPass(pass));
    }
    copyRemainingUnits();
  }

  private void copyRemainingUnits() {
    ReshardProgress progress = readProgress();
    CopyPass pass = progress.pass();
    if (pass != null) {
      services
          .dispatcher()
          .runSteps(
              IntStream.range(0, pass.units().getUnitCount())
                  .mapToObj(unit -> new CopyWorker.Step(progress.source(), target, pass, unit))
                  .toList(),
              step -> readProgress().lacksUnit(pass.number(), step.unit()));
    }
  }

  private boolean trySwitchMaps() {
    try {
      services.executeCommand(target, new ReshardCommand.SwitchMaps());
      return true;
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.SERIALIZATION_FAILURE) {
        throw failure;
      }
      return false;
    }
  }

  /** Throws if the term of {@link #gate} or the resharding has ended. */
  private ReshardProgress readProgress() {
    if (!gate.equals(services.metadataService().getLeadership().commitGate())) {
      throw Futures.createUnavailable("the metadata group has begun another term");
    }
    return services
        .findRunningResharding()
        .filter(progress -> progress.target().equals(target))
        .orElseThrow(() -> new SqlException(SqlState.QUERY_CANCELED, "the resharding has ended"));
  }
}

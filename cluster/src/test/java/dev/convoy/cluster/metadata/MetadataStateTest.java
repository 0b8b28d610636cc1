package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.raft.Eras;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MetadataStateTest {
  private static final NodeDescriptor NODE =
      new NodeDescriptor(1, "host", 1, List.of(NodeRole.values()));

  private final MetadataState state = new MetadataState();
  private final AtomicLong clockNanos = new AtomicLong();
  private final GatewayMonitor monitor = new GatewayMonitor(state, clockNanos::get, _ -> true);
  private long index;
  private long epoch;

  @BeforeEach
  void registerGateway() {
    apply(
        new MetadataCommand.Initialize(
            InitialPlacement.createTopology(List.of(NODE), ShardMap.createInitial(2), 1)));
    epoch = register(7);
  }

  private MetadataReply apply(MetadataCommand command) {
    return state.apply(RecordCodec.encode(command), new LogPosition(1, ++index));
  }

  private long register(long nonce) {
    return ((MetadataReply.Registered) apply(new MetadataCommand.RegisterGateway(NODE, nonce)))
        .epoch();
  }

  /**
   * The batch has the transaction {@code batchNumber}, prepared on shard 0 at {@code prepareIndex}.
   */
  private MetadataCommand.CommitBatch createBatch(long batchNumber, long prepareIndex) {
    CommitRequest request =
        new CommitRequest(
            new TransactionId(epoch, batchNumber),
            List.of(new CommitRequest.Participant(0, new LogPosition(1, prepareIndex), 0)),
            List.of(),
            List.of());
    return new MetadataCommand.CommitBatch(epoch, batchNumber, List.of(request));
  }

  private MetadataReply commit(long batchNumber, long prepareIndex) {
    MetadataReply reply = apply(createBatch(batchNumber, prepareIndex));
    return reply instanceof MetadataReply.BatchResults(List<MetadataReply> results)
        ? results.getFirst()
        : reply;
  }

  private static MetadataSnapshot refresh(MetadataSnapshot view, MetadataState source) {
    return view.applyUpdate(
        source.createUpdate(new MetadataUpdate.Request(view.index(), view.version(), 0)));
  }

  @Test
  void answersEachBatchOfAGroupByItselfAndOnce() {
    MetadataCommand.CommitBatch ended = createBatch(1, 1);
    epoch = register(8);
    MetadataCommand.CommitBatch batch = createBatch(2, 2);
    MetadataReply committed =
        new MetadataReply.BatchResults(List.of(new MetadataReply.Committed(1)));
    assertThat(apply(new MetadataCommand.CommitGroup(List.of(batch, ended, batch))))
        .isEqualTo(new MetadataReply.BatchResults(List.of(committed, apply(ended), committed)));
    assertThat(apply(batch)).isEqualTo(committed);
    assertThat(state.getVersion()).isOne();
  }

  @Test
  void answersRetriedCommitWithoutApplyingItTwice() {
    assertThat(commit(1, 1)).isEqualTo(new MetadataReply.Committed(1));
    apply(new MetadataCommand.ExpireEpochs(List.of(epoch)));
    register(8);
    assertThat(commit(1, 1)).isEqualTo(new MetadataReply.Committed(1));
    assertThat(state.getVersion()).isOne();
  }

  @Test
  void rejectsACommitThatNamesAnotherShardMapVersion() {
    List<CommitRequest> requests =
        LongStream.of(1, 0)
            .mapToObj(
                mapVersion ->
                    new CommitRequest(
                        new TransactionId(epoch, 1 + mapVersion),
                        List.of(new CommitRequest.Participant(0, new LogPosition(1, 1), 0)),
                        List.of(),
                        List.of(),
                        mapVersion))
            .toList();

    assertThat(apply(new MetadataCommand.CommitBatch(epoch, 1, requests)))
        .isEqualTo(
            new MetadataReply.BatchResults(
                List.of(
                    new MetadataReply.Rejected(
                        SqlState.SERIALIZATION_FAILURE,
                        "the shard map changed from version 1 to 0 during the transaction"),
                    new MetadataReply.Committed(1))));
  }

  @Test
  void givesACheckpointWithoutAShardMapTheInitialOne() {
    CommitLog log = new CommitLog();
    log.initializeShards(new ShardMap(5, 7, 3));
    CommitLog.Image image = log.capture();

    log.restore(new CommitLog.Image(0, 0, List.of(), image.shards(), null, null));
    assertThat(log.getShardMap()).isEqualTo(new ShardMap(0, 0, 3));
    log.restore(image);
    assertThat(log.getShardMap()).isEqualTo(new ShardMap(5, 7, 3));
  }

  @Test
  void answersUnknownBelowTheFloor() {
    commit(1, 1);
    commit(2, 2);
    assertThat(((MetadataReply.Rejected) commit(1, 1)).state())
        .isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    register(8);
    register(9);
    assertThat(((MetadataReply.Rejected) commit(2, 2)).state())
        .isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    assertThat(state.getVersion()).isEqualTo(2);
  }

  @Test
  void refusesCommitOfEndedEpoch() {
    assertThat(register(7)).isEqualTo(epoch);
    assertThat(register(8)).isGreaterThan(epoch);
    assertThat(commit(1, 1)).isEqualTo(new MetadataReply.EpochEnded());
    assertThat(monitor.hasFinished(new TransactionId(epoch, 1))).isTrue();
    assertThat(monitor.hasFinished(new TransactionId(Epochs.createEpoch(99, 1), 1))).isFalse();
  }

  @Test
  void requiresPositionsOfAllCommittedPreparesAndOfTheResolution() {
    commit(1, 9);
    commit(2, 5);
    MetadataSnapshot view = refresh(MetadataSnapshot.EMPTY, state);
    assertThat(view.getPosition(0).index()).isEqualTo(9);
    apply(
        new MetadataCommand.RecordProgress(
            0, List.of(new MetadataCommand.ShardProgress(0, new LogPosition(1, 12), 1, 0))));
    commit(3, 10);
    view = refresh(view, state);
    assertThat(view).isEqualTo(refresh(MetadataSnapshot.EMPTY, state));
    assertThat(view.getPosition(0).index()).isEqualTo(12);
    assertThat(view.getResolution(0).outcomes())
        .extracting(Outcome::version)
        .containsExactly(2L, 3L);
    assertThat(view.getResolution(1)).isEqualTo(new Resolution(0, 3, List.of()));
  }

  @Test
  void restoresEverythingFromSnapshot(@TempDir Path directory) throws IOException {
    commit(1, 9);
    state.capture().writeTo(directory);
    MetadataState restored = new MetadataState();
    restored.restore(directory);
    assertThat(refresh(MetadataSnapshot.EMPTY, restored))
        .isEqualTo(refresh(MetadataSnapshot.EMPTY, state));
    assertThat(restored.listLiveEpochs()).containsExactly(epoch);
  }

  @Test
  void keepsTheSnapshotsOfAnEpochThatEndedEarlyForTheWholeLease() {
    commit(1, 1);
    commit(2, 2);
    monitor.recordHeartbeat(
        new Heartbeat(
            epoch, NodeHealth.STARTING, Heartbeat.OldestSnapshot.ofVersion(1), 10, Set.of(), 0));
    apply(new MetadataCommand.ExpireEpochs(List.of(epoch)));
    clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(9));
    assertThat(monitor.computeHorizon()).isOne();
    assertThat(new GatewayMonitor(state, clockNanos::get, _ -> true).computeHorizon())
        .as("the horizon of a new leader")
        .isZero();
    clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
    assertThat(monitor.computeHorizon()).isEqualTo(2);
  }

  @Test
  void reusesNoNumberOfALostEra() {
    long lostCount = 50_000;
    state.apply(
        new MetadataCommand.BeginTerm(1, 1, 1, lostCount, ClusterVersion.V4, null),
        new LogPosition(Eras.getFirstTerm(1), ++index));
    assertThat(Epochs.getRegistrationNumber(register(8))).isGreaterThan(lostCount);
    for (MetadataCommand command :
        List.of(new MetadataCommand.AllocateTableId(), new MetadataCommand.AllocateEra())) {
      assertThat(((MetadataReply.AllocatedId) apply(command)).id()).isGreaterThan(lostCount);
    }
  }

  /** Later entries of such a log name the ids and versions that it gave. */
  @Test
  void replaysANewEraOfAnEarlierReleaseWithItsNumbers() {
    state.apply(
        new MetadataCommand.BeginTerm(1, 1, 1, null, null, null),
        new LogPosition(Eras.getFirstTerm(1), ++index));
    assertThat(apply(new MetadataCommand.AllocateTableId()))
        .isEqualTo(new MetadataReply.AllocatedId(10_001));
    assertThat(state.getVersion()).isEqualTo(1_000_000_001);
  }

  @Test
  void keepsOldTransactionAndSnapshotWhileGatewayRenewsItsLease() {
    commit(1, 1);
    commit(2, 2);
    assertThat(monitor.computeHorizon()).isZero();
    clockNanos.addAndGet(TimeUnit.HOURS.toNanos(1));
    monitor.recordHeartbeat(
        new Heartbeat(
            epoch, NodeHealth.STARTING, Heartbeat.OldestSnapshot.ofVersion(1), 10, Set.of(4L), 0));
    assertThat(monitor.computeHorizon()).isOne();
    assertThat(
            LongStream.of(3, 4, 10)
                .mapToObj(sequence -> monitor.hasFinished(new TransactionId(epoch, sequence))))
        .containsExactly(true, false, false);
    assertThat(monitor.listExpiredEpochs()).isEmpty();
    clockNanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
    assertThat(monitor.listExpiredEpochs()).containsExactly(epoch);
  }
}

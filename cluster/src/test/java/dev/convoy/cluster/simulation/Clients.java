package dev.convoy.cluster.simulation;

import com.google.common.collect.Sets;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Writes and reads through random nodes, and checks each reply against all acknowledged writes. */
final class Clients {
  private static final int SHARD_ID = 0;

  private final World world;

  /** The mean rounds between two writes of one node, and between a prepare and its commit. */
  private final int writeInterval;

  private final int commitInterval;
  private final List<TransactionId> acknowledged = new ArrayList<>();
  private final List<Prepared> open = new ArrayList<>();
  private long lastVersion;
  private long sequence;

  /** An operator has given up the writes through this sequence number. */
  private long forfeitedSequence;

  private boolean isOlderStateAllowed;

  private record Prepared(NodeProcess gateway, TransactionId transaction, LogPosition position) {}

  Clients(World world) {
    this.world = world;
    // With few commits, a shard's log is often ahead of what the commit log has recorded.
    writeInterval = world.pick(List.of(4, 16));
    commitInterval = world.pick(List.of(1, 2, 16));
  }

  /** Transactions stay open across rounds, and so across faults. */
  void runRound() {
    for (NodeProcess gateway : world.listActiveProcesses()) {
      if (world.random.nextInt(writeInterval) == 0) {
        world.tryTask(gateway, () -> open.add(prepare(gateway)));
      } else if (world.random.nextInt(4) == 0) {
        world.tryTask(gateway, () -> read(gateway));
      }
    }
    for (Prepared prepared : List.copyOf(open)) {
      if (world.random.nextInt(commitInterval) == 0) {
        open.remove(prepared);
        world.tryTask(prepared.gateway(), () -> commit(prepared));
      }
    }
  }

  /**
   * Returns whether a write and a read succeed, and the write reaches the gateway's own replica.
   */
  boolean isServedBy(NodeProcess gateway) {
    return world.tryTask(
        gateway,
        () -> {
          Prepared prepared = prepare(gateway);
          commit(prepared);
          read(gateway);
          ModelReplica local = gateway.replicas.get(SHARD_ID);
          if (local != null && !local.log.hasPosition(prepared.position())) {
            throw World.UNAVAILABLE;
          }
        });
  }

  /** After an operator has forced an old disk to start, only the recovery is checked. */
  void allowOlderState() {
    isOlderStateAllowed = true;
  }

  boolean isOlderStateAllowed() {
    return isOlderStateAllowed;
  }

  void forfeitWrites() {
    acknowledged.clear();
    forfeitedSequence = sequence;
  }

  /** Returns whether one of {@code disks} has the prepares of all {@code transactions}. */
  private static boolean holdsAll(Collection<Disk> disks, Collection<TransactionId> transactions) {
    return disks.stream()
        .anyMatch(
            disk ->
                listPayloads(disk.logs.getOrDefault(SHARD_ID, new Disk.Log()))
                    .containsAll(transactions));
  }

  private static Set<Object> listPayloads(Disk.Log log) {
    return log.entries.stream()
        .map(Disk.Entry::payload)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private Prepared prepare(NodeProcess gateway) {
    TransactionId transaction = new TransactionId(gateway.getEpoch(), ++sequence);
    ModelRaft leader =
        findReplica(gateway, replica -> replica.findRaft().orElseThrow().isLeader())
            .findRaft()
            .orElseThrow();
    return new Prepared(gateway, transaction, leader.propose(transaction));
  }

  private void commit(Prepared prepared) {
    TransactionId transaction = prepared.transaction();
    CommitRequest request =
        new CommitRequest(
            transaction,
            List.of(new CommitRequest.Participant(SHARD_ID, prepared.position(), 0)),
            List.of(),
            List.of());
    MetadataReply reply =
        prepared
            .gateway()
            .membership
            .execute(
                new MetadataCommand.CommitBatch(transaction.epoch(), ++sequence, List.of(request)));
    if (((MetadataReply.BatchResults) reply).results().getFirst()
        instanceof MetadataReply.Committed(long version)) {
      world.trace("%s at %s has version %d", transaction, prepared.position(), version);
      if (version <= lastVersion && !isOlderStateAllowed) {
        throw new Violation(
            Violation.Kind.REUSED_VERSION, "version " + version + " after " + lastVersion);
      }
      if (transaction.sequence() <= forfeitedSequence) {
        throw new Violation(
            Violation.Kind.COMMIT_ACROSS_LOSS, transaction + " has version " + version);
      }
      lastVersion = version;
      acknowledged.add(transaction);
    }
  }

  private void read(NodeProcess gateway) {
    MetadataSnapshot view =
        gateway.membership.callLeader(leader -> leader.readState().createView());
    Disk.Log log =
        findReplica(gateway, replica -> hasApplied(replica, view.getPosition(SHARD_ID))).log;
    Set<TransactionId> committed =
        view.getResolution(SHARD_ID).outcomes().stream()
            .map(Outcome::transaction)
            .collect(Collectors.toSet());
    if (!committed.containsAll(acknowledged) && !isOlderStateAllowed) {
      throw new Violation(
          Violation.Kind.MISSING_WRITE,
          "node " + gateway.nodeId + " read version " + view.version());
    }
    Set<TransactionId> missing =
        Sets.filter(
            Sets.difference(committed, listPayloads(log)),
            transaction -> transaction.sequence() > forfeitedSequence);
    if (!missing.isEmpty()) {
      if (holdsAll(world.disks.values(), missing)) {
        throw new Violation(
            Violation.Kind.DIVERGED_SHARD,
            "a commit through version " + view.version() + " has no prepare");
      }
      throw new SqlException(SqlState.DATA_CORRUPTED, "the shard lacks committed writes");
    }
  }

  /** Within one era, the product compares only the index. */
  private static boolean hasApplied(ModelReplica replica, LogPosition position) {
    LogPosition applied = replica.findRaft().orElseThrow().listCommitted().getLast().position();
    return replica.log.hasPosition(position)
        || (applied.getEra() == position.getEra() && applied.index() >= position.index());
  }

  private ModelReplica findReplica(NodeProcess gateway, Predicate<ModelReplica> filter) {
    for (int nodeId :
        world.shuffle(
            gateway.getEpoch() == 0
                ? List.<Integer>of()
                : gateway.getTopology().getGroup(SHARD_ID).listHostIds())) {
      Optional<ModelReplica> replica =
          world
              .connect(gateway.nodeId, nodeId)
              .map(peer -> peer.replicas.get(SHARD_ID))
              .filter(found -> found.findRaft().isPresent())
              .filter(filter);
      if (replica.isPresent()) {
        return replica.get();
      }
    }
    throw World.UNAVAILABLE;
  }
}

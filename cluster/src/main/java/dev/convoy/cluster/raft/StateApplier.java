package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import dev.convoy.types.io.UnsupportedClusterVersionException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives a {@link ReplicatedState} from JRaft's apply thread, and wakes those who wait for it. */
final class StateApplier extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(StateApplier.class);

  private final JRaftNode node;
  private final ReplicatedState state;
  private final RaftHost host;
  private final int groupId;
  private final Runnable failureListener;
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
  private volatile long appliedIndex;
  private volatile long leaderTerm;
  private volatile boolean isStarted;

  /** The entry whose result the state is; null while it changes, and after a failure or a load. */
  private volatile @Nullable LogId stateId;

  private record Waiter(LogPosition position, CompletableFuture<Void> applied) {}

  /** The closure of a proposed entry. JRaft runs it only if the entry's outcome is unknown. */
  record Proposal(CompletableFuture<Object> reply) implements Closure {
    @Override
    public void run(Status status) {
      reply.completeExceptionally(Futures.createUnavailable(String.valueOf(status.getErrorMsg())));
    }
  }

  StateApplier(
      JRaftNode node, ReplicatedState state, RaftHost host, int groupId, Runnable failureListener) {
    this.node = node;
    this.state = state;
    this.host = host;
    this.groupId = groupId;
    this.failureListener = failureListener;
  }

  /** Returns the term in which this replica leads and has applied all earlier entries, else 0. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  /** Call once the node has loaded its local snapshot. */
  void markStarted() {
    isStarted = true;
  }

  boolean hasApplied(LogPosition position) {
    return appliedIndex >= position.index();
  }

  /** Returns a future that completes once {@code position} is applied. The caller may fail it. */
  CompletableFuture<Void> addWaiter(LogPosition position) {
    Waiter waiter = new Waiter(position, new CompletableFuture<>());
    waiters.add(waiter);
    var _ = waiter.applied().whenComplete((_, _) -> waiters.remove(waiter));
    wakeWaiters();
    return waiter.applied();
  }

  /** Lets the node apply the awaited entries that it has received. */
  void commitAwaitedEntries() {
    waiters.forEach(waiter -> node.commitThrough(waiter.position()));
  }

  private void wakeWaiters() {
    for (Waiter waiter : waiters) {
      if (hasApplied(waiter.position())) {
        waiter.applied().complete(null);
      }
    }
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      Object reply;
      stateId = null;
      LogPosition position = new LogPosition(entries.getTerm(), entries.getIndex());
      host.recordCommit(groupId, position);
      try {
        // An empty entry is a no-op.
        byte[] command = getBytes(entries.getData());
        reply = command.length == 0 ? command : state.apply(command, position);
      } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
        LOG.error("Cannot apply entry {} of {}", entries.getIndex(), node.getGroupId(), e);
        reportIfFatal(e);
        entries.setErrorAndRollback(1, new Status(RaftError.ESTATEMACHINE, "%s", e));
        return;
      }
      appliedIndex = entries.getIndex();
      stateId = new LogId(entries.getIndex(), entries.getTerm());
      if (entries.done() instanceof Proposal proposal) {
        proposal.reply().complete(reply);
      }
      wakeWaiters();
    }
  }

  /** Restarting the replica repairs every failure except an unsupported cluster version. */
  private void reportIfFatal(Throwable failure) {
    if (failure instanceof UnsupportedClusterVersionException) {
      host.getFatalFailure().complete(failure);
    }
  }

  /** Leaves the position of {@code data} alone: the replicators read the same buffer. */
  @SuppressWarnings(
      "ByteBufferBackingArray") // The length shows that the buffer is the whole array.
  static byte[] getBytes(ByteBuffer data) {
    if (data.hasArray() && data.array().length == data.remaining()) {
      return data.array();
    }
    byte[] bytes = new byte[data.remaining()];
    data.get(data.position(), bytes);
    return bytes;
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    long index = node.getAppliedIndex();
    LogId id = new LogId(index, node.getTerm(index));
    ConfigurationEntry configuration = node.getConfigurationAt(index);
    ReplicatedState.Capture capture = state.capture();
    host.getExecutor()
        .execute(
            () -> {
              Status status = Status.OK();
              try (capture) {
                SnapshotDirectory.addFiles(
                    writer, capture.writeTo(Path.of(writer.getPath())), configuration, id);
              } catch (SyncFailedException e) {
                // EIO restarts the replica, which writes the file again from its log.
                status = new Status(RaftError.EIO, "%s", e);
              } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot save a snapshot of {}: {}", node.getGroupId(), e.toString());
                // Not EIO, which would stop the replica: the log is intact, and the save is
                // retried.
                status = new Status(RaftError.EAGAIN, "%s", e);
              }
              done.run(status);
            });
  }

  /** Saves the state of a stopped node, which may be the only intact copy of a corrupt entry. */
  void saveFinalSnapshot(SnapshotDirectory snapshots) {
    LogId id = stateId;
    if (id == null || id.getIndex() <= snapshots.getLastSnapshotIndex() || state.needsLogReplay()) {
      return;
    }
    try (ReplicatedState.Capture capture = state.capture()) {
      snapshots.saveSnapshot(capture, node.getConfigurationAt(id.getIndex()), id);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot save a snapshot of {}: {}", node.getGroupId(), e.toString());
    }
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    stateId = null;
    try {
      for (String name : reader.listFiles()) {
        // A state may take a missing file for an optional one.
        if (Files.notExists(Path.of(reader.getPath(), name))) {
          throw new NoSuchFileException(name);
        }
      }
      state.restore(Path.of(reader.getPath()));
    } catch (IOException | RuntimeException e) {
      LOG.error("Cannot load {}: {}", reader.getPath(), e.toString());
      reportIfFatal(e);
      return false;
    }
    appliedIndex = reader.load().getLastIncludedIndex();
    if (isStarted) {
      // JRaft leaves the reader of an installed snapshot open, which would keep its files for good.
      Utils.closeQuietly(reader);
    }
    wakeWaiters();
    return true;
  }

  @Override
  public void onLeaderStart(long term) {
    LOG.info("Leading {} in term {}", node.getGroupId(), term);
    leaderTerm = term;
  }

  @Override
  public void onLeaderStop(Status status) {
    LOG.info("No longer leading {}: {}", node.getGroupId(), status.getErrorMsg());
    leaderTerm = 0;
  }

  @Override
  public void onError(RaftException failure) {
    LOG.error("Restarting the replica of {}: {}", node.getGroupId(), failure.getStatus());
    failureListener.run();
  }
}

package dev.convoy.transport;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides with which processes this one communicates: those of its own cluster, and one per node
 * id.
 *
 * <p>A new process of a node supersedes the previous one, unless that still answers; the new one is
 * then a duplicate. A superseded or duplicate process is <em>fenced</em>: it sends and receives
 * nothing more. Every connection carries the changes of the {@link ProcessTable} before its next
 * frame. So a node has dropped the previous process before it handles any message that depends on
 * the new one, and no quorum can count both.
 */
public final class Admission {
  private static final Logger LOGGER = LoggerFactory.getLogger(Admission.class);

  /** How long the previous process of a node may take to show that it still runs. */
  private static final long CHALLENGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int localNodeId;
  private final long instanceId = new SecureRandom().nextLong();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Challenge> challenges = new HashMap<>();

  /** The cluster id of each node whose address has led to another cluster. */
  private final Map<Integer, Long> foreignClusterIds = new ConcurrentHashMap<>();

  private volatile ProcessTable table = ProcessTable.EMPTY;
  private volatile boolean isOpen;
  private volatile boolean isAdmittedByPeer;
  private volatile @Nullable String fenceMessage;

  /** A ping of a node's previous process, sent after the greeting of {@code newInstanceId}. */
  private record Challenge(long newInstanceId, long startNanos, AtomicBoolean isAnswered) {}

  /** The result of a greeting. */
  @Tag("HandshakeResult")
  enum HandshakeResult {
    ADMITTED,
    /** The peer may try again. */
    DEFERRED,
    SUPERSEDED,
    DUPLICATE,
    OTHER_CLUSTER
  }

  Admission(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  /** Starts to admit peers, given what this node's previous process {@code saved}. */
  public void open(ProcessTable saved) {
    ProcessId previous = saved.processes().get(localNodeId);
    // The clock only saves a round trip after the loss of a disk; see raiseGeneration.
    long generation =
        Math.max(System.currentTimeMillis(), previous == null ? 0 : previous.generation() + 1);
    synchronized (this) {
      table = saved.merge(describeLocalProcess(saved.clusterId(), generation));
      isOpen = true;
    }
    closeConnections(_ -> true, "the node has read its data directory");
  }

  public ProcessTable getTable() {
    return table;
  }

  /** Records the id of a cluster that this node has founded, or knows from its own log. */
  public void setClusterId(long clusterId) {
    boolean wasOfOtherCluster;
    synchronized (this) {
      if (clusterId == 0 || clusterId == table.clusterId()) {
        return;
      }
      wasOfOtherCluster = table.clusterId() != 0;
      table = new ProcessTable(clusterId, table.processes());
    }
    closeConnections(_ -> wasOfOtherCluster, "it belongs to another cluster");
  }

  /** Returns the id of the other cluster that answers at the address of {@code nodeId}, or 0. */
  public long getForeignClusterId(int nodeId) {
    return foreignClusterIds.getOrDefault(nodeId, 0L);
  }

  public boolean isProcessFenced() {
    return fenceMessage != null;
  }

  /** Throws 57P01 if this process is fenced. */
  void requireUnfenced() {
    String message = fenceMessage;
    if (message != null) {
      throw new SqlException(SqlState.ADMIN_SHUTDOWN, message);
    }
  }

  /** Returns what a greeting says about this process. */
  ProcessTable describeLocalProcess() {
    ProcessTable current = table;
    ProcessId local = current.processes().get(localNodeId);
    return describeLocalProcess(current.clusterId(), local == null ? 0 : local.generation());
  }

  private ProcessTable describeLocalProcess(long clusterId, long generation) {
    return new ProcessTable(clusterId, Map.of(localNodeId, new ProcessId(generation, instanceId)));
  }

  /** Judges the greeting of {@code nodeId}, whose {@code origin} has only the sender's process. */
  HandshakeResult admit(Connection connection, int nodeId, ProcessTable origin) {
    ProcessId process = requireNonNull(origin.processes().get(nodeId));
    List<Connection> previousConnections;
    Challenge challenge;
    synchronized (this) {
      if (!isOpen || isProcessFenced()) {
        return HandshakeResult.DEFERRED;
      }
      if (table.isOfOtherCluster(origin)) {
        recordForeignCluster(connection, origin.clusterId());
        return HandshakeResult.OTHER_CLUSTER;
      }
      if (table.supersedes(nodeId, process)) {
        return HandshakeResult.SUPERSEDED;
      }
      previousConnections =
          connections.stream()
              .filter(other -> other.getPeerId() == nodeId)
              .filter(other -> other.getPeerProcess().instanceId() != process.instanceId())
              .toList();
      challenge = challenges.get(nodeId);
      if (previousConnections.isEmpty()) {
        challenge = null;
      } else if (challenge == null || challenge.newInstanceId() != process.instanceId()) {
        challenge = new Challenge(process.instanceId(), System.nanoTime(), new AtomicBoolean());
        challenges.put(nodeId, challenge);
      } else if (challenge.isAnswered().get()) {
        return HandshakeResult.DUPLICATE;
      } else if (System.nanoTime() - challenge.startNanos() > CHALLENGE_TIMEOUT_NANOS) {
        challenge = null;
      }
      if (challenge == null) {
        table = table.merge(origin);
        foreignClusterIds.remove(nodeId);
        connection.setPeer(nodeId, process);
        connections.add(connection);
      }
    }
    if (challenge == null) {
      closeSupersededConnections();
      return HandshakeResult.ADMITTED;
    }
    AtomicBoolean isAnswered = challenge.isAnswered();
    previousConnections.forEach(previous -> previous.ping(() -> isAnswered.set(true)));
    return HandshakeResult.DEFERRED;
  }

  /** Returns whether a frame on the admitted {@code connection} may be handled. */
  boolean acceptFrame(Connection connection) {
    if (!isAdmittedByPeer) {
      // Excludes a concurrent raiseGeneration.
      synchronized (this) {
        isAdmittedByPeer = true;
      }
    }
    return !isProcessFenced() && !isSuperseded(connection);
  }

  /** Merges the {@code changes} of the peer's table. */
  void mergeChanges(Connection connection, ProcessTable changes) {
    boolean isOfOtherCluster;
    boolean isReplaced;
    synchronized (this) {
      isOfOtherCluster = table.isOfOtherCluster(changes);
      isReplaced = !isOfOtherCluster && changes.supersedes(localNodeId, getLocalProcess());
      if (!isOfOtherCluster && !isReplaced) {
        table = table.merge(changes);
      }
    }
    if (isOfOtherCluster) {
      connection.close("it belongs to another cluster");
    } else if (isReplaced) {
      fenceReplacedProcess(changes);
    } else {
      closeSupersededConnections();
    }
  }

  /** Returns the frame's payload that tells {@code nodeId} of {@code handshakeResult}. */
  Frame.Refusal describeRefusal(HandshakeResult handshakeResult, int nodeId) {
    ProcessTable current = table;
    return new Frame.Refusal(
        handshakeResult,
        new ProcessTable(
            current.clusterId(),
            handshakeResult == HandshakeResult.SUPERSEDED
                ? Map.of(nodeId, requireNonNull(current.processes().get(nodeId)))
                : Map.of()));
  }

  void handleRefusal(Connection connection, Frame.Refusal refusal) {
    switch (refusal.handshakeResult()) {
      case ADMITTED, DEFERRED -> {}
      case OTHER_CLUSTER -> recordForeignCluster(connection, refusal.evidence().clusterId());
      case DUPLICATE -> {
        // A peer that has admitted this process will make all others drop the previous one.
        if (!isAdmittedByPeer) {
          fence(
              "another process is running as node %d, and node %d reaches it. Stop this process; to replace the other, stop that first"
                  .formatted(localNodeId, connection.getPeerId()));
        }
      }
      case SUPERSEDED -> {
        if (!raiseGeneration(refusal.evidence())) {
          fenceReplacedProcess(refusal.evidence());
        }
      }
    }
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  /**
   * Moves this process past the one in {@code evidence}, and returns true, unless it has already
   * acted for its node.
   */
  private synchronized boolean raiseGeneration(ProcessTable evidence) {
    if (!isAdmittedByPeer) {
      long generation = requireNonNull(evidence.processes().get(localNodeId)).generation() + 1;
      table = table.merge(describeLocalProcess(0, generation));
    }
    return !evidence.supersedes(localNodeId, getLocalProcess());
  }

  private void fenceReplacedProcess(ProcessTable evidence) {
    fence(
        "a later process has replaced this one as node %d. Stop this process"
            .formatted(localNodeId));
    synchronized (this) {
      table = table.merge(evidence);
    }
  }

  private void fence(String message) {
    synchronized (this) {
      if (isProcessFenced()) {
        return;
      }
      fenceMessage = message;
    }
    LOGGER.error("This process takes no further part in the cluster: {}", message);
    closeConnections(_ -> true, message);
  }

  private ProcessId getLocalProcess() {
    return requireNonNull(describeLocalProcess().processes().get(localNodeId));
  }

  /** An inbound connection says nothing about the address at which this node expects its peer. */
  private void recordForeignCluster(Connection connection, long clusterId) {
    if (connection.isOutbound()
        && foreignClusterIds.put(connection.getPeerId(), clusterId) == null) {
      LOGGER.error(
          "The process at the address of node {} belongs to the cluster {}, and this one to {}. Check --peers and --directory",
          connection.getPeerId(),
          Long.toHexString(clusterId),
          Long.toHexString(table.clusterId()));
    }
  }

  private boolean isSuperseded(Connection connection) {
    return table.supersedes(connection.getPeerId(), connection.getPeerProcess());
  }

  private void closeSupersededConnections() {
    closeConnections(this::isSuperseded, "the node restarted");
  }

  private void closeConnections(Predicate<Connection> isRefused, String reason) {
    connections.stream().filter(isRefused).forEach(connection -> connection.close(reason));
  }
}

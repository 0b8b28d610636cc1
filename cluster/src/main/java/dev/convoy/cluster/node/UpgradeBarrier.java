package dev.convoy.cluster.node;

import com.google.common.util.concurrent.RateLimiter;
import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.NodeBuild;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.io.ClusterVersion;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a directory of an unsupported format unchanged until all members run this build, so that
 * the previous build can return until then. The transport refuses that build, so any reply proves
 * this one.
 *
 * <p>A node passes if all members of the newest topology that any of them knows answer in one
 * round, or if a node has already passed. See journal/decisions/cluster/full_stop_upgrade.md.
 */
final class UpgradeBarrier {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeBarrier.class);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Endpoint<Greeting, Reply> GREET =
      new Endpoint<>("node.greetForUpgrade", TrafficClass.CONTROL, Greeting.class, Reply.class);

  private final NodeDescriptor localNode;
  private final Transport transport;
  private final TopologyCache topology;
  private final Set<Integer> retiredIds = ConcurrentHashMap.newKeySet();

  /** The nodes that have greeted this one, whose saved topology may lack them. */
  private final Set<Integer> senderIds = ConcurrentHashMap.newKeySet();

  private volatile boolean isWaiting = true;
  private volatile boolean hasPassed;

  private record Greeting(NodeDescriptor sender, long topologyVersion) {}

  /** {@code topology} is null unless it is newer than that of the greeting's sender. */
  private record Reply(boolean hasPassed, @Nullable Topology topology, Set<Integer> retiredIds) {}

  UpgradeBarrier(
      ClusterConfig config, Transport transport, Topology savedTopology, Set<Integer> retiredIds) {
    localNode = config.localNode();
    this.transport = transport;
    topology = new TopologyCache(transport, savedTopology, config.initialNodes());
    this.retiredIds.addAll(retiredIds);
  }

  /** Answers the greetings of peers from now on, and blocks if {@code formatVersion} is too old. */
  void awaitMembers(ClusterVersion formatVersion) throws InterruptedIOException {
    isWaiting = !formatVersion.isAtLeast(ClusterVersion.MIN_SUPPORTED);
    // A node that has never reached its cluster knows nothing about the other members.
    hasPassed = !isWaiting && topology.getTopology().version() > 0;
    transport.registerHandler(
        GREET, (_, greeting) -> CompletableFuture.completedFuture(answerGreeting(greeting)));
    RateLimiter warnings = RateLimiter.create(0.2);
    while (isWaiting) {
      List<Integer> missingIds = findMissingIds();
      if (missingIds.isEmpty()) {
        LOG.info("Converting the data directory from format {}", formatVersion.number());
        hasPassed = true;
        isWaiting = false;
      } else {
        if (warnings.tryAcquire()) {
          logWait(missingIds);
        }
        awaitNextRound();
      }
    }
  }

  /**
   * Greets the configured peers of a node with an empty directory, unless it is one of them. If it
   * replaces a lost disk, they may be waiting for it at its former address. Does not block.
   */
  void announceAddress() {
    if (topology.getTopology().findNode(localNode.nodeId()).isEmpty()) {
      Greeting greeting = new Greeting(localNode, topology.getTopology().version());
      for (int nodeId : listMemberIds()) {
        var _ = transport.call(nodeId, GREET, greeting, TIMEOUT);
      }
    }
  }

  private Reply answerGreeting(Greeting greeting) {
    if (isWaiting) {
      topology.observeAddress(greeting.sender());
      senderIds.add(greeting.sender().nodeId());
    }
    Topology known = topology.getTopology();
    return new Reply(
        hasPassed,
        known.version() > greeting.topologyVersion() ? known : null,
        Set.copyOf(retiredIds));
  }

  /** Runs one round of greetings, and returns the members that this node must still wait for. */
  private List<Integer> findMissingIds() {
    Set<Integer> receiverIds = listMemberIds();
    receiverIds.addAll(senderIds);
    Greeting greeting = new Greeting(localNode, topology.getTopology().version());
    Map<Integer, Reply> replies =
        Futures.await(
            Futures.collectSuccesses(
                receiverIds, nodeId -> transport.call(nodeId, GREET, greeting, TIMEOUT)));
    for (Reply reply : replies.values()) {
      if (reply.hasPassed()) {
        return List.of();
      }
      topology.offer(reply.topology());
      retiredIds.addAll(reply.retiredIds());
    }
    return listMemberIds().stream().filter(nodeId -> !replies.containsKey(nodeId)).toList();
  }

  private Set<Integer> listMemberIds() {
    Topology known = topology.getTopology();
    Set<Integer> memberIds = new TreeSet<>();
    known.nodes().forEach(node -> memberIds.add(node.nodeId()));
    known.retiredNodeIds().forEach(memberIds::remove);
    memberIds.removeAll(retiredIds);
    memberIds.remove(localNode.nodeId());
    return memberIds;
  }

  private static void logWait(List<Integer> missingIds) {
    LOG.warn(
        "The upgrade to release {} takes a full stop, and waits for the nodes {}: stop them, and"
            + " start them with this build. Start a node whose disk is lost with an empty"
            + " directory. This node's directory is unchanged, so the previous build can still use it",
        NodeBuild.LOCAL_VERSION,
        missingIds);
  }

  private static void awaitNextRound() throws InterruptedIOException {
    try {
      Thread.sleep(ROUND_INTERVAL);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the wait for the other members was interrupted");
    }
  }
}

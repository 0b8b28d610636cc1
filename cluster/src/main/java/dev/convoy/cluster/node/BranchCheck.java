package dev.convoy.cluster.node;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.convoy.cluster.membership.HistoryBranch;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Compares the {@link HistoryBranch}es of all running nodes with each other. */
final class BranchCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Endpoint<Request, HistoryBranch> READ_BRANCH =
      new Endpoint<>("node.readBranch", TrafficClass.CONTROL, Request.class, HistoryBranch.class);

  private final Transport transport;
  private final PeerStateExchange exchange;

  private record Request() {}

  BranchCheck(Transport transport, PeerStateExchange exchange) {
    this.transport = transport;
    this.exchange = exchange;
    transport.registerHandler(
        READ_BRANCH,
        (_, _) -> CompletableFuture.completedFuture(exchange.getHistory().getBranch()));
  }

  /** Throws 55000 if two of {@code nodeIds} answer with conflicting branches. Blocks. */
  void requireOneBranch(Collection<Integer> nodeIds) {
    Map<Integer, HistoryBranch> branches =
        new TreeMap<>(
            Futures.await(
                Futures.collectSuccesses(
                    nodeIds, id -> transport.call(id, READ_BRANCH, new Request(), TIMEOUT))));
    for (int nodeId : branches.keySet()) {
      Set<Integer> otherIds = findConflictingIds(branches, nodeId);
      if (!otherIds.isEmpty()) {
        Set<Integer> ownIds =
            Sets.filter(
                branches.keySet(),
                id -> !otherIds.contains(id) && !findConflictingIds(branches, id).isEmpty());
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            PeerDirectory.describeConflict(ownIds, otherIds));
      }
    }
  }

  private Set<Integer> findConflictingIds(Map<Integer, HistoryBranch> branches, int nodeId) {
    HistoryBranch branch = branches.getOrDefault(nodeId, HistoryBranch.NONE);
    return Maps.filterEntries(
            branches,
            other -> exchange.areConflicting(nodeId, branch, other.getKey(), other.getValue()))
        .keySet();
  }
}

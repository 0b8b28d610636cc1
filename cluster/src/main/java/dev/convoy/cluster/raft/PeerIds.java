package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** JRaft names a peer by address. Ours is {@code node:<id>}, so that a node can change its host. */
final class PeerIds {
  private PeerIds() {}

  static PeerId toPeerId(int nodeId) {
    return new PeerId("node", nodeId);
  }

  /** Returns 0 for a null or empty {@code peerId}. */
  static int toNodeId(@Nullable PeerId peerId) {
    return peerId == null ? 0 : peerId.getPort();
  }

  static Configuration toConfiguration(Collection<Integer> nodeIds) {
    return new Configuration(nodeIds.stream().map(PeerIds::toPeerId).toList());
  }

  /** Returns the voters of {@code entry}, of both configurations if it is joint, ascending. */
  static List<Integer> listMembers(ConfigurationEntry entry) {
    return entry.listPeers().stream().map(PeerIds::toNodeId).sorted().toList();
  }

  static Voters toVoters(ConfigurationEntry entry) {
    return new Voters(
        Stream.of(entry.getConf(), entry.getOldConf())
            .filter(voters -> !voters.isEmpty())
            .map(PeerIds::listNodeIds)
            .toList());
  }

  static List<Integer> listNodeIds(Configuration configuration) {
    return configuration.getPeers().stream().map(PeerIds::toNodeId).toList();
  }
}

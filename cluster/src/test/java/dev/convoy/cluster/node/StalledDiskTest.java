package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeState;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.NavigableMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StalledDiskTest {
  @Test
  void handsOverAGroupWhoseLogWriteDoesNotReturn(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int stalledId = cluster.getNode(1).getStatus().metadataLeaderId();
      ClusterNode stalled = cluster.getNode(stalledId);
      int clientId = stalledId % 3 + 1;
      // Every write to the file needs its monitor.
      synchronized (findLastMetadataLogFile(stalled)) {
        accounts.commitInsert(clientId, 0, 10);
        waitUntil(
            "another node leads",
            () -> cluster.getNode(clientId).getStatus().metadataLeaderId() != stalledId);
        assertThat(stalled.getState()).isEqualTo(NodeState.RECOVERING);
        accounts.commitInsert(clientId, 10, 20);
      }
      cluster.waitUntilUp();
      assertThat(accounts.read(stalledId)).hasSize(20);
    }
  }

  private static Object findLastMetadataLogFile(ClusterNode node) throws Exception {
    Object owner = node;
    for (String name : "metadataService.replica.session.disk.log.files".split("[.]", -1)) {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      owner = field.get(owner);
    }
    return ((NavigableMap<?, ?>) owner).lastEntry().getValue();
  }
}

package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeState;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes with the id of node 3. Only one of them may vote or serve. */
final class SecondProcessTest {
  private static final int SECOND_ID = 4;

  @TempDir Path directory;

  @Test
  void fencesADuplicateOfARunningNode() {
    try (TestCluster cluster = new TestCluster(directory, 3, 2, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.startSecondProcess(3, SECOND_ID);
      assertBecomesFenced(accounts, SECOND_ID);
      // The first process is still the voter.
      cluster.stop(1);
      accounts.commitInsert(3, 0, 10);
      assertThat(accounts.read(2)).hasSize(10);
    }
  }

  /** The replaced process reaches only node 2, with which it would be a majority. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesAReplacedProcessThatReturns(boolean isPeerRestarted) {
    try (TestCluster cluster = new TestCluster(directory, 3, 2, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.cutLink(3, 1);
      cluster.cutLink(3, 2);
      cluster.startSecondProcess(3, SECOND_ID);
      connectTo(cluster, 1, SECOND_ID);
      connectTo(cluster, 2, SECOND_ID);
      waitUntil(
          "the replacement is up", () -> cluster.getNode(SECOND_ID).getState() == NodeState.UP);
      cluster.cutLink(1, 2);
      cluster.getTransport(SECOND_ID).removePeer(2);
      cluster.getTransport(2).removePeer(3);
      accounts.commitInsert(1, 0, 10);
      if (isPeerRestarted) {
        cluster.stop(1, 2, SECOND_ID);
        cluster.start(2);
      }
      connectTo(cluster, 2, 3);
      connectTo(cluster, 3, 2);
      assertBecomesFenced(accounts, 3);

      cluster.stop(3);
      if (isPeerRestarted) {
        cluster.start(1);
        cluster.startSecondProcess(3, SECOND_ID);
      }
      connectTo(cluster, 1, 2);
      connectTo(cluster, 2, 1);
      connectTo(cluster, 2, SECOND_ID);
      connectTo(cluster, SECOND_ID, 2);
      connectTo(cluster, 1, SECOND_ID);
      cluster.waitUntilUp();
      assertThat(accounts.read(2)).hasSize(10);
    }
  }

  private static void connectTo(TestCluster cluster, int senderId, int receiverId) {
    var receiver = cluster.getTransport(receiverId);
    cluster.getTransport(senderId).setPeer(receiver.getLocalNodeId(), receiver.getListenAddress());
  }

  private static void assertBecomesFenced(Accounts accounts, int processId) {
    TestCluster cluster = accounts.cluster();
    waitUntil(
        "process " + processId + " is fenced",
        () -> cluster.getTransport(processId).getAdmission().isProcessFenced());
    assertFailsWith(SqlState.ADMIN_SHUTDOWN, () -> accounts.commitInsert(processId, 100, 101));
    waitUntil(
        "process " + processId + " is not up",
        () -> cluster.getNode(processId).getState() == NodeState.RECOVERING);
  }
}

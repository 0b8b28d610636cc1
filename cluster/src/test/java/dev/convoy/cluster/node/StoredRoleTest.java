package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.metadata.StoredMetadata;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The roles that a former metadata leader reads from its closed replica. */
final class StoredRoleTest {
  private static final String ROLE_KEY = "role/convoy";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsAChangeThatReachedNoFollower(boolean hasEarlierChange) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 1)) {
      int leaderId = cluster.getNode(1).getStatus().metadataLeaderId();
      ClusterNode leader = cluster.getNode(leaderId);
      if (hasEarlierChange) {
        beginRoleChange(leader, "current").commit();
      }
      assertThat(readAfterDiscardedChange(cluster, leaderId, ROLE_KEY).properties())
          .doesNotContainEntry(ROLE_KEY, "discarded");
    }
  }

  @Test
  void readsTheLastAcknowledgedChange() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      beginRoleChange(cluster.getNode(1), "replaced").commit();
      long version = beginRoleChange(cluster.getNode(1), "current").commit().orElseThrow();
      cluster.stop(1);
      StoredMetadata stored = NodeDirectory.readMetadata(cluster.getDirectory(1)).orElseThrow();
      assertThat(stored.properties()).containsEntry(ROLE_KEY, "current");
      assertThat(stored.version()).isGreaterThanOrEqualTo(version);
    }
  }

  /** The majority can give the version of the discarded commit to a password change. */
  @Test
  void reportsNoVersionOfADiscardedCommit() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 1);
        Transaction transaction =
            cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
      transaction.setProperty("other", "committed");
      long committedVersion = transaction.commit().orElseThrow();
      int leaderId = cluster.getNode(1).getStatus().metadataLeaderId();
      assertThat(readAfterDiscardedChange(cluster, leaderId, "other").version())
          .isLessThanOrEqualTo(committedVersion);
    }
  }

  private static StoredMetadata readAfterDiscardedChange(
      TestCluster cluster, int leaderId, String key) throws IOException {
    ClusterNode leader = cluster.getNode(leaderId);
    Transaction transaction = leader.beginTransaction(IsolationLevel.READ_COMMITTED);
    transaction.setProperty(key, "discarded");
    cluster.isolate(leaderId);
    CompletableFuture<?> commit =
        CompletableFuture.supplyAsync(transaction::commit, Thread::startVirtualThread);
    // A leader that steps down first does not log the change.
    TestCluster.waitUntil(
        "the change is logged or refused",
        () ->
            commit.isDone()
                || leader.getState() != NodeState.UP
                || cluster.listFiles(leaderId, ".*metadata/log/.+").stream()
                    .anyMatch(file -> containsText(file, "discarded")));
    cluster.stop(leaderId);
    return NodeDirectory.readMetadata(cluster.getDirectory(leaderId)).orElseThrow();
  }

  private static Transaction beginRoleChange(ClusterNode node, String value) {
    Transaction transaction = node.beginTransaction(IsolationLevel.READ_COMMITTED);
    transaction.setProperty(ROLE_KEY, value);
    return transaction;
  }

  private static boolean containsText(Path file, String text) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
    } catch (IOException _) {
      return false;
    }
  }
}

package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FirstWriteFenceTest {
  @Test
  void abortsATransactionWhosePrepareAShardWithoutCommitsForgot(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction transaction = accounts.begin(1)) {
        accounts.insert(transaction, 0, 10, _ -> 1);
        transaction.flush();
        cluster.stop(2);
        cluster.eraseDisk(2);
        cluster.start(2);
        cluster.waitUntilUp();
        accounts.insert(transaction, 10, 20, _ -> 1);

        assertFailsWith(SqlState.SERIALIZATION_FAILURE, transaction::commit);
      }
      accounts.commitInsert(1, 20, 21);
      assertThat(accounts.read(1)).containsOnlyKeys(20L);
      assertReadsAfterPipelinedWrites(accounts);
    }
  }

  /** Until its final reply, such a write has no position, and so none of an earlier era. */
  private static void assertReadsAfterPipelinedWrites(Accounts accounts) {
    for (long id = 100; id < 130; id++) {
      try (Transaction transaction = accounts.begin(2)) {
        transaction.setUsesBackgroundWrites(true);
        accounts.insert(transaction, id, id + 1, _ -> 1);
        try (Snapshot snapshot = transaction.acquireSnapshot()) {
          assertThat(snapshot.getReadToken(0)).isNotEmpty();
        }
      }
    }
  }
}

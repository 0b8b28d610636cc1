package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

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
    }
  }
}

package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PropertyCounterTest {
  @TempDir Path directory;

  @Test
  void incrementsOncePerTransactionWithoutAConflict() {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction first = accounts.begin(1);
          Transaction second = accounts.begin(1)) {
        first.incrementProperty("count");
        first.incrementProperty("count");
        Transaction.Savepoint savepoint = second.createSavepoint();
        second.incrementProperty("count");
        second.rollbackToSavepoint(savepoint);
        second.incrementProperty("count");
        first.commit();
        second.commit();
      }
      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        assertThat(snapshot.findProperty("count")).contains("2");
      }
    }
  }
}

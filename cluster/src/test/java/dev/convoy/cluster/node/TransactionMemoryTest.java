package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.TableDistribution;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The heap that a transaction takes follows its size, and is released when it ends. */
final class TransactionMemoryTest {
  private static TestCluster cluster;
  private static Accounts accounts;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1, 2, 1);
    accounts = Accounts.create(cluster, "accounts");
    accounts.commitInsert(1, 0, 10);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static Set<Long> listStoredTableIds() {
    return cluster.getNode(1).measureTableBytes().stream()
        .flatMap(size -> size.byteCounts().keySet().stream())
        .collect(Collectors.toSet());
  }

  @Test
  void forgetsTableWhoseCreationIsRolledBack() {
    try (Transaction transaction =
        cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
      Accounts scratch =
          new Accounts(
              cluster,
              transaction.createTable(
                  Accounts.describeTable("scratch", TableDistribution.SHARDED)));
      scratch.insert(transaction, 0, 10, _ -> 0);
      transaction.flush();
      assertThat(listStoredTableIds()).contains(scratch.table().tableId());
    }
    TestCluster.waitUntil(
        "only the committed table is stored",
        () -> listStoredTableIds().equals(Set.of(accounts.table().tableId())));
  }
}

package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Transaction;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.storage.replica.ReplicaStore;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UncertainWriteTest {
  @TempDir Path directory;

  /** Each replica in turn replays an entry that the checkpoints of the others have passed. */
  @Test
  void abortsFinishedTransactionThatOnlyOneReplicaHolds() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      List<ReplicaStore> stores = Stream.of(1, 2, 3).map(id -> cluster.getStore(id, 0)).toList();
      TransactionId finished;
      try (Transaction transaction = accounts.begin(1)) {
        accounts.insert(transaction, 0, 1, _ -> 0);
        transaction.flush();
        waitUntil("all replicas have the prepare", () -> countPending(stores) == 3);
        finished = stores.getFirst().getPendingTransactions().getFirst();
        assertThat(stores.getFirst().getUncertainTransactions()).isEmpty();
      }
      waitUntil("the transaction is aborted", () -> countPending(stores) == 0);

      for (ReplicaStore store : stores) {
        LegacyCommand delete =
            new LegacyCommand.Prepare(
                finished, 1, 1, accounts.table(), new long[] {1}, 0, new byte[0], null);
        CommandResult result = store.replayLegacyEntry(replay -> replay.applyCommand(delete));
        assertThat(result).isEqualTo(new CommandResult.Conflict());
        waitUntil("the contested prepare is aborted", () -> countPending(stores) == 0);
      }
    }
  }

  private static int countPending(List<ReplicaStore> stores) {
    return stores.stream().mapToInt(store -> store.getPendingTransactions().size()).sum();
  }
}

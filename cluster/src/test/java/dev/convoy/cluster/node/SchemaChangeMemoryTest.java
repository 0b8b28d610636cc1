package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogMap;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SchemaChangeMemoryTest {
  @Test
  void limitsSmallChangesUntilTheyAreRolledBack(@TempDir Path directory) {
    // The changes share this value, so the test needs a small part of any heap.
    String value = "x".repeat(4000);
    long changeCount = Runtime.getRuntime().maxMemory() / 4 / value.length();
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1);
        Transaction transaction = Accounts.create(cluster, "accounts").begin(1)) {
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      assertThatThrownBy(
              () -> {
                for (long index = 0; index < changeCount; index++) {
                  transaction.putEntry(
                      CatalogMap.DATABASE_SETTINGS, "convoy", Map.of("note", value));
                }
              })
          .hasMessageContaining("commit more often");
      transaction.rollbackToSavepoint(savepoint);
      transaction.putEntry(CatalogMap.DATABASE_SETTINGS, "convoy", Map.of("note", value));
      assertThat(transaction.commit()).isPresent();
    }
  }
}

package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RoleReferenceCountTest {
  @TempDir Path directory;

  @Test
  void incrementsOncePerTransactionWithoutAConflict() {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction first = accounts.begin(1);
          Transaction second = accounts.begin(1)) {
        first.changeSchema(new SchemaChange.CountRoleReference("ann"));
        first.changeSchema(new SchemaChange.CountRoleReference("ann"));
        Transaction.Savepoint savepoint = second.createSavepoint();
        second.changeSchema(new SchemaChange.CountRoleReference("ann"));
        second.rollbackToSavepoint(savepoint);
        second.changeSchema(new SchemaChange.CountRoleReference("ann"));
        first.commit();
        second.commit();
      }
      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        assertThat(snapshot.getContents().find(CatalogMap.ROLE_REFERENCES, "ann")).contains(2L);
      }
    }
  }
}

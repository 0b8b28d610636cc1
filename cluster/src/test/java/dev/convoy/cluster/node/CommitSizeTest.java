package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CommitSizeTest {
  @Test
  void countsTheBytesOfSchemaChanges(@TempDir Path directory) {
    // 4 million characters of three bytes each.
    ViewDescriptor view =
        new ViewDescriptor(
            "public", "prices", List.of("text"), "SELECT '" + "€".repeat(4 << 20) + "'");
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction transaction = accounts.begin(1)) {
        accounts.insert(transaction, 0, 10, _ -> 1);
        long relationId =
            transaction.createObject(id -> new RelationDescriptor.View(id, view, List.of()));
        for (int count = 1; count < 6; count++) {
          transaction.changeSchema(
              new SchemaChange.ReplaceObject(
                  new RelationDescriptor.View(relationId, view, List.of())));
        }
        assertFailsWith(SqlState.PROGRAM_LIMIT_EXCEEDED, transaction::commit);
      }
      accounts.commitInsert(1, 0, 5);
      assertThat(accounts.read(1)).hasSize(5);
    }
  }
}

package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.RetainedSnapshots;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CatalogLimitTest {
  private static final String LONG_TEXT = "x".repeat(9 << 20);

  @TempDir Path directory;

  @Test
  void refusesGrowthBeyondTheLimitEvenFromConcurrentTransactions() {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction first = accounts.begin(1);
          Transaction second = accounts.begin(1)) {
        first.createObject(id -> new RelationDescriptor.View(id, describeView("first"), List.of()));
        second.createObject(
            id -> new RelationDescriptor.View(id, describeView("second"), List.of()));
        first.commit();
        assertFailsWith(SqlState.PROGRAM_LIMIT_EXCEEDED, second::commit);
      }
      try (Transaction transaction = accounts.begin(1)) {
        assertFailsWith(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            () ->
                transaction.putEntry(
                    CatalogMap.DATABASE_SETTINGS, "convoy", Map.of("note", LONG_TEXT)));
        transaction.changeSchema(
            new SchemaChange.DropObject(
                transaction
                    .readLatestSchema()
                    .findRelation(new CatalogContents.Name("public", "first"))
                    .orElseThrow()
                    .relationId(),
                "first"));
        transaction.createObject(
            id -> new RelationDescriptor.View(id, describeView("third"), List.of()));
        transaction.commit();
      }
      try (Transaction transaction = accounts.begin(1)) {
        for (int count = 0; count < 7; count++) {
          replaceView(transaction, describeView("third"));
        }
        assertFailsWith(
            SqlState.PROGRAM_LIMIT_EXCEEDED, () -> replaceView(transaction, describeView("third")));
      }
      cluster.stop(1);
      cluster.start(1);
      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        assertThat(snapshot.getCatalog().getViews())
            .extracting(ViewDescriptor::name)
            .containsExactly("third");
      }
    }
  }

  @Test
  void limitsRetainedSnapshotsApartFromTheDefinitions() {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction transaction = accounts.begin(1)) {
        transaction.createObject(
            id -> new RelationDescriptor.View(id, describeView("first"), List.of()));
        transaction.commit();
      }
      RetainedSnapshots snapshots = cluster.getNode(1).getRetainedSnapshots();
      IntStream.rangeClosed(1, 4).forEach(snapshots::retainSnapshot);
      assertFailsWith(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> snapshots.retainSnapshot(5));
      snapshots.retainSnapshot(4);
      Accounts.create(cluster, "later_accounts");
      snapshots.releaseSnapshot(1);
      snapshots.retainSnapshot(5);
      try (Snapshot snapshot = snapshots.acquireSnapshot(5, 0)) {
        assertThat(snapshot.getCatalog().getTables()).hasSize(2);
      }
    }
  }

  private static void replaceView(Transaction transaction, ViewDescriptor view) {
    long relationId =
        transaction
            .readLatestSchema()
            .findRelation(CatalogContents.Name.of(view))
            .orElseThrow()
            .relationId();
    transaction.changeSchema(
        new SchemaChange.ReplaceObject(new RelationDescriptor.View(relationId, view, List.of())));
  }

  private static ViewDescriptor describeView(String name) {
    return new ViewDescriptor("public", name, List.of("text"), "SELECT '" + LONG_TEXT + "'");
  }
}

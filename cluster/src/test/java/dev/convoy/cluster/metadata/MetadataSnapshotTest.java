package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.lock.LockUpdate;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MetadataSnapshotTest {
  private final CatalogState state = new CatalogState();
  private long index;

  /** Each open transaction retains a snapshot, and a version with its own changes (stress-8). */
  @Test
  void copiesNeitherTheCatalogNorItsMapsForAChange() {
    LongStream.range(0, 10_000).forEach(this::createTable);
    MetadataSnapshot snapshot = receiveUpdate(MetadataSnapshot.EMPTY);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = 0;
    for (long tableId = 10_000; tableId < 10_500; tableId++) {
      createTable(tableId);
      assertThat(RecordCodec.encode(state.createUpdate(snapshot.index(), 0)).length)
          .isLessThan(200);
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      snapshot = receiveUpdate(snapshot);
      var _ =
          snapshot
              .catalog()
              .schema()
              .applyChanges(List.of(new SchemaChange.CreateTable(describeTable(-1, "own"))));
      allocatedBytes += threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
    assertThat(allocatedBytes / 500).isLessThan(50_000);
    assertThat(snapshot.catalog().getTables()).hasSize(10_500);
  }

  @Test
  void appliesASwapOfNamesAndADropAsOneDelta() {
    LongStream.rangeClosed(1, 3).forEach(this::createTable);
    commitChanges(
        new SchemaChange.Put(
            CatalogMap.RELATION_PRIVILEGES.createEntry(
                3L, AccessControlList.create("ann", Map.of()))));
    MetadataSnapshot before = receiveUpdate(MetadataSnapshot.EMPTY);
    commitChanges(
        renameTable(1, "t1", "spare"), renameTable(2, "t2", "t1"), renameTable(1, "spare", "t2"));
    commitChanges(new SchemaChange.DropTable(describeTable(3, "t3")));

    MetadataSnapshot after = receiveUpdate(before);

    assertThat(after.catalog().findTable("public", "t1")).contains(describeTable(2, "t1"));
    assertThat(after.catalog().findTable("public", "t2")).contains(describeTable(1, "t2"));
    assertThat(after.catalog().schema().listEntries())
        .hasSize(2)
        .isEqualTo(state.getSchema().listEntries());
    assertThat(after.tableVersions()).containsOnlyKeys(1L, 2L);
    assertThat(after.catalog().statistics()).containsOnlyKeys(1L, 2L);
    assertThat(before.catalog().findTable("public", "t1")).contains(describeTable(1, "t1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesACatalogThatLacksAForgottenChange(boolean isRestored) {
    createTable(1);
    createTable(2);
    MetadataSnapshot before = receiveUpdate(MetadataSnapshot.EMPTY);
    commitChanges(new SchemaChange.DropTable(describeTable(1, "t1")));
    if (isRestored) {
      state.restoreImage(state.captureImage(null), index);
    } else {
      LongStream.range(0, RecentChanges.MAX_KEY_COUNT)
          .forEach(
              tableId ->
                  commitChanges(
                      new SchemaChange.Put(
                          CatalogMap.ROW_RESERVATIONS.createEntry(tableId, null))));
    }

    MetadataSnapshot after = receiveUpdate(before);

    assertThat(after.catalog().getTables()).containsExactly(describeTable(2, "t2"));
    assertThat(after.tableVersions()).isEqualTo(Map.of(2L, 2L));
    assertThat(after.catalog().statistics()).containsOnlyKeys(2L);
  }

  @Test
  void keepsRelationAndColumnIdsWhenTheStorageIsReplaced() {
    TableDescriptor original = describeTable(1, "t", "a", "b", "c");
    TableDescriptor rewritten = describeTable(2, "t", "a", "c", "d");
    commitChanges(
        new SchemaChange.CreateTable(original),
        new SchemaChange.ReplaceStorage(original, rewritten, 0, List.of(1)),
        new SchemaChange.ReplaceStorage(rewritten, rewritten.withTableId(3), 0, null));

    RelationDescriptor relation =
        receiveUpdate(MetadataSnapshot.EMPTY)
            .catalog()
            .schema()
            .findRelationOfTable(3)
            .orElseThrow();

    assertThat(relation.relationId()).isEqualTo(1);
    assertThat(relation.columnIds()).containsExactly(1, 3, 4);
    assertThat(state.getTableIds()).containsExactly(3L);
  }

  private void createTable(long tableId) {
    commitRequest(
        List.of(new CommitRequest.TableChange(tableId, 1, 0)),
        new SchemaChange.CreateTable(describeTable(tableId, "t" + tableId)));
  }

  private void commitChanges(SchemaChange... changes) {
    commitRequest(List.of(), changes);
  }

  private void commitRequest(List<CommitRequest.TableChange> writes, SchemaChange... changes) {
    index++;
    var _ =
        state.commit(
            new CommitRequest(new TransactionId(1, index), List.of(), writes, List.of(changes)),
            index,
            index);
  }

  private MetadataSnapshot receiveUpdate(MetadataSnapshot snapshot) {
    MetadataUpdate update =
        new MetadataUpdate(
            index,
            index,
            ClusterVersion.V4,
            ShardMap.createInitial(1),
            null,
            state.createUpdate(snapshot.index(), 0),
            PackedShardUpdates.packUpdates(List.of()),
            new LockUpdate(false, Map.of()));
    return snapshot.applyUpdate(
        RecordCodec.decode(RecordCodec.encode(update), MetadataUpdate.class));
  }

  private static SchemaChange renameTable(long tableId, String oldName, String newName) {
    return new SchemaChange.AlterTable(
        describeTable(tableId, oldName), describeTable(tableId, newName));
  }

  private static TableDescriptor describeTable(long tableId, String name, String... columnNames) {
    return new TableDescriptor(
        tableId,
        "public",
        name,
        Stream.of(columnNames)
            .map(columnName -> new ColumnDescriptor(columnName, SqlType.BIGINT, true, null))
            .toList(),
        TableDistribution.SHARDED,
        0,
        List.of(),
        List.of());
  }
}

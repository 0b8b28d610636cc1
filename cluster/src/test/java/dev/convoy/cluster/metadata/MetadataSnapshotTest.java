package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class MetadataSnapshotTest {
  static SchemaChange createTable(long tableId) {
    return new SchemaChange.CreateTable(
        new TableDescriptor(
            tableId,
            "public",
            "t" + tableId,
            List.of(new ColumnDescriptor("id", SqlType.BIGINT, true, null)),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of()));
  }

  static MetadataSnapshot receiveSchema(MetadataSnapshot view, CatalogContents schema) {
    long index = view.index() + 1;
    CatalogContents decoded = RecordCodec.decode(RecordCodec.encode(schema), CatalogContents.class);
    return view.applyUpdate(
        new MetadataUpdate(
            index,
            index,
            null,
            new MetadataUpdate.CatalogUpdate(index, decoded, Map.of(), Map.of()),
            List.of()));
  }

  /** Each open transaction keeps a view, so views must not each have a copy of the catalog. */
  @Test
  void sharesUnchangedObjectsWithPreviousView() {
    CatalogContents first =
        CatalogContents.EMPTY.applyChanges(
            List.of(
                createTable(1),
                new SchemaChange.SetProperty("unchanged", "value"),
                new SchemaChange.SetProperty("changed", "old")));
    CatalogContents second =
        first.applyChanges(List.of(createTable(2), new SchemaChange.SetProperty("changed", "new")));
    MetadataSnapshot firstView = receiveSchema(MetadataSnapshot.EMPTY, first);
    CatalogContents previous = firstView.catalog().schema();
    CatalogContents current = receiveSchema(firstView, second).catalog().schema();
    assertThat(current).isEqualTo(second);
    assertThat(current.findTable(1).orElseThrow()).isSameAs(previous.findTable(1).orElseThrow());
    assertThat(current.properties().get("unchanged"))
        .isSameAs(previous.properties().get("unchanged"));
  }

  @Test
  void sharesTheMapOfTablesWithPreviousView() {
    CatalogContents first =
        CatalogContents.EMPTY.applyChanges(
            LongStream.range(0, 1000).mapToObj(MetadataSnapshotTest::createTable).toList());
    CatalogContents second = first.applyChanges(List.of(createTable(1000)));
    MetadataSnapshot firstView = receiveSchema(MetadataSnapshot.EMPTY, first);
    CatalogContents current = receiveSchema(firstView, second).catalog().schema();

    assertThat(RecordCodec.encode(current)).isEqualTo(RecordCodec.encode(second));
    assertThat(DeltaMap.getBase(current.tables())).isSameAs(firstView.catalog().schema().tables());
  }
}

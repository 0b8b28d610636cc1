package dev.convoy.cluster.metadata;

import static dev.convoy.cluster.metadata.MetadataSnapshotTest.receiveSchema;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.schema.CatalogContents;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The known issue stress-8 of the README. The last assertion is expected to fail. */
final class KnownViewIssueTest {
  @Test
  void copiesTheMapOfAllTablesAfterManySchemaChanges() {
    CatalogContents first =
        CatalogContents.EMPTY.applyChanges(
            LongStream.range(0, 1000).mapToObj(MetadataSnapshotTest::createTable).toList());
    MetadataSnapshot firstView = receiveSchema(MetadataSnapshot.EMPTY, first);
    MetadataSnapshot secondView =
        receiveSchema(
            firstView,
            first.applyChanges(
                LongStream.range(1000, 1100).mapToObj(MetadataSnapshotTest::createTable).toList()));
    assertThatThrownBy(
            () ->
                assertThat(DeltaMap.getBase(secondView.catalog().schema().tables()))
                    .isSameAs(firstView.catalog().schema().tables()),
            "it passes: remove its known issue from README.md")
        .isInstanceOf(AssertionError.class);
  }
}

package dev.convoy.cluster.metadata;

import static dev.convoy.cluster.metadata.ClusterViewTest.receiveSchema;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.schema.Schema;
import dev.convoy.cluster.schema.SchemaChange;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The known issue stress-8 of the README. The last assertion is expected to fail. */
final class KnownViewIssueTest {
  @Test
  void copiesTheMapOfAllTablesAtEachSchemaChange() {
    Schema first =
        Schema.EMPTY.applyChanges(
            LongStream.range(0, 1000).mapToObj(ClusterViewTest::createTable).toList());
    ClusterView firstView = receiveSchema(ClusterView.EMPTY, first);
    ClusterView secondView =
        receiveSchema(
            firstView, first.applyChanges(List.of(new SchemaChange.SetProperty("key", "value"))));
    assertThatThrownBy(
            () ->
                assertThat(secondView.catalog().schema().tables())
                    .isSameAs(firstView.catalog().schema().tables()),
            "it passes: remove its known issue from README.md")
        .isInstanceOf(AssertionError.class);
  }
}

package dev.convoy.cluster.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class LargeSchemaRenameTest {
  private static final int TABLE_COUNT = 60_000;
  private static final RelationDescriptor.Schema SCHEMA =
      new RelationDescriptor.Schema(1, "staging");
  private static final SchemaChange RENAME =
      new SchemaChange.RenameObject(
          1, CatalogContents.Name.of(SCHEMA), new CatalogContents.Name(SCHEMA.schema(), "archive"));

  /** Visiting all tables for each takes minutes, and the rename about two seconds. */
  @Test
  @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void renamesSchemaInLinearTime() {
    assertThat(createCatalog(TABLE_COUNT).applyChanges(List.of(RENAME)).listMembers("archive"))
        .hasSize(TABLE_COUNT);
  }

  /** capacity-3: all other statements wait while the metadata group applies these changes. */
  @Test
  void changesFewEntriesInOneCommit() throws Exception {
    CatalogEditor editor = new CatalogEditor(createCatalog(1000), 1);
    assertThat(editor.applyChanges(List.of(RENAME)).listMembers("archive")).hasSize(1000);
    KnownIssues.expectFailure(
        "capacity-3", () -> assertThat(editor.getChangedKeys().size()).isLessThan(100));
  }

  private static CatalogContents createCatalog(int tableCount) {
    List<SchemaChange> changes = new ArrayList<>(List.of(new SchemaChange.CreateObject(SCHEMA)));
    List<ColumnDescriptor> columns =
        List.of(new ColumnDescriptor("id", SqlType.BIGINT, true, null));
    for (int index = 0; index < tableCount; index++) {
      changes.add(
          new SchemaChange.CreateTable(
              new TableDescriptor(
                  2 + index,
                  "staging",
                  "t" + index,
                  columns,
                  TableDistribution.SHARDED,
                  0,
                  List.of(),
                  List.of())));
    }
    return CatalogContents.EMPTY.applyChanges(changes);
  }
}

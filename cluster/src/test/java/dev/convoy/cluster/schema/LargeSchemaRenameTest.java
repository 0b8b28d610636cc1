package dev.convoy.cluster.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class LargeSchemaRenameTest {
  private static final int TABLE_COUNT = 60_000;

  /** Visiting all tables for each takes minutes, and the rename about two seconds. */
  @Test
  @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void renamesSchemaInLinearTime() {
    RelationDescriptor.Schema schema = new RelationDescriptor.Schema(1, "staging");
    List<SchemaChange> changes = new ArrayList<>(List.of(new SchemaChange.CreateObject(schema)));
    List<ColumnDescriptor> columns =
        List.of(new ColumnDescriptor("id", SqlType.BIGINT, true, null));
    for (int index = 0; index < TABLE_COUNT; index++) {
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
    changes.add(
        new SchemaChange.RenameObject(
            1,
            CatalogContents.Name.of(schema),
            new CatalogContents.Name(schema.schema(), "archive")));
    assertThat(CatalogContents.EMPTY.applyChanges(changes).listMembers("archive"))
        .hasSize(TABLE_COUNT);
  }
}

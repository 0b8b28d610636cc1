package dev.convoy.cluster.loss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RecoveredColumnsTest {
  /**
   * The catalog has dropped the second column. Lost entries renamed {@code id}, and added another.
   */
  @Test
  void appendsForgottenColumnsUnderDistinctNames() {
    ColumnHistory known =
        new ColumnHistory(List.of(SqlType.TEXT, SqlType.TEXT), List.of(), List.of(0));
    TableDescriptor stored =
        StoredColumns.describe(describeTable(known.addColumn(SqlType.TEXT, "x"), "old_id", "id"));

    TableDescriptor merged = RecoveredColumns.mergeColumns(stored, describeTable(known, "id"));
    assertThat(merged.columns()).map(ColumnDescriptor::name).containsExactly("id", "column_2");
    assertThat(merged.getHistory().storedOrdinals()).containsExactly(0, 2);
    assertThat(merged.getHistory().getInitialValue(2)).isEqualTo("x");
    assertThat(RecoveredColumns.mergeColumns(stored, null).columns())
        .map(ColumnDescriptor::name)
        .containsExactly("old_id", "column_2", "id");
  }

  private static TableDescriptor describeTable(ColumnHistory history, String... names) {
    List<ColumnDescriptor> columns =
        Stream.of(names)
            .map(name -> new ColumnDescriptor(name, SqlType.TEXT, false, null))
            .toList();
    return new TableDescriptor(
        1, "public", "t", columns, TableDistribution.SHARDED, 0, List.of(), List.of(), history);
  }
}

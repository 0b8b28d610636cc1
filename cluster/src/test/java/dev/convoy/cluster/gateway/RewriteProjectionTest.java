package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.schema.TableRewrite;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class RewriteProjectionTest {
  private static final ColumnDescriptor A = describeColumn("a");
  private static final ColumnDescriptor B = describeColumn("b");
  private static final ColumnDescriptor C = describeColumn("c");
  private static final TableDescriptor SOURCE = describeTable(null, A, B, C);

  @Test
  void followsTheAlterationsAfterARewrite() {
    TableDescriptor target = describeTable(null, B, C);
    TableDescriptor current =
        describeTable(
            target.getHistory().dropColumn(1).addColumn(SqlType.BIGINT, 7L),
            describeColumn("renamed"),
            A);

    assertThat(convertRow(target, current, 0)).containsExactly(2L, 7L);
  }

  @Test
  void givesNullToAnAddedColumnWithoutADefault() {
    TableDescriptor target = describeTable(null, A, B, C, describeColumn("d"));

    assertThat(convertRow(target, target)).containsExactly(1L, 2L, null, null);
  }

  @Test
  void discardsTheValuesOfAColumnThatIsDroppedAndAddedAgain() {
    TableDescriptor target = describeTable(null, A, B);

    assertThat(convertRow(target, target, 1, 2)).containsExactly(1L, null);
    assertThat(convertRow(target, target, 2)).containsExactly(1L, 2L);
  }

  @Test
  void rejectsUnknownValuesAndViolationsOfNotNull() {
    for (TableDescriptor target :
        List.of(
            describeTable(null, A, B, new ColumnDescriptor("c", SqlType.BIGINT, false, null)),
            describeTable(
                null, A, B, C, new ColumnDescriptor("d", SqlType.BIGINT, true, "random()")))) {
      assertThatThrownBy(() -> convertRow(target, target)).hasMessageContaining("no value");
    }
  }

  private static List<@Nullable Object> convertRow(
      TableDescriptor target, TableDescriptor current, Integer... droppedOrdinals) {
    BatchBuilder rows = new BatchBuilder(SOURCE.getColumnTypes());
    rows.appendValues(Arrays.<@Nullable Object>asList(1L, 2L, null));
    TableRewrite rewrite =
        new TableRewrite(1, SOURCE, target, List.of(0), List.of(droppedOrdinals));
    return RewriteProjection.of(List.of(rewrite), current).convertRows(rows.toBatch()).getRow(0);
  }

  private static ColumnDescriptor describeColumn(String name) {
    return new ColumnDescriptor(name, SqlType.BIGINT, true, null);
  }

  private static TableDescriptor describeTable(
      @Nullable ColumnHistory history, ColumnDescriptor... columns) {
    return new TableDescriptor(
        1,
        "public",
        "t",
        List.of(columns),
        TableDistribution.SHARDED,
        0,
        List.of(),
        List.of(),
        history);
  }
}

package dev.convoy.execution.join;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.UnaryOperatorBase;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Filters or marks the left rows of a semi, anti or mark join by an exact bitmap of the right keys.
 */
final class BitmapProbe extends UnaryOperatorBase {
  private final JoinKind kind;
  private final Function<Batch, LongVector> keyReader;
  private final RangeBitmap rightKeys;
  private final OperatorContext context;
  private final int[] payloadIndexes;
  private final int[] outputIndexes;
  private final RowSelector selector;
  private final LongVector marks = new LongVector(SqlType.BOOLEAN);
  private final int[] rows = new int[Batch.MAX_ROW_COUNT];

  /** {@code input} has the layout {@code left}. */
  BitmapProbe(
      JoinLayout layout,
      JoinSide left,
      BatchSource input,
      Function<Batch, LongVector> keyReader,
      RangeBitmap rightKeys,
      OperatorContext context) {
    super(input);
    HashJoin node = layout.node();
    this.kind = node.kind();
    this.keyReader = keyReader;
    this.rightKeys = rightKeys;
    this.context = context;
    this.payloadIndexes = left.getPayloadIndexes();
    this.outputIndexes =
        ColumnLayout.getIndexes(
            node.mark() == null
                ? left.payload()
                : ImmutableLists.concatenate(left.payload(), List.of(node.mark().output())),
            node.columns());
    this.selector = new RowSelector(ColumnLayout.getTypes(left.payload()));
  }

  @Override
  public @Nullable Batch readBatch() {
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      context.checkpoint();
      Batch payload = batch.selectColumns(payloadIndexes);
      int rowCount = batch.getRowCount();
      rightKeys.testKeys(keyReader.apply(batch), rows);
      if (kind == JoinKind.MARK) {
        marks.reset(rowCount);
        long[] values = marks.getValues();
        for (int row = 0; row < rowCount; row++) {
          values[row] = rows[row];
        }
        return payload.appendColumns(new Batch(rowCount, marks)).selectColumns(outputIndexes);
      }
      int count = RangeBitmap.selectByResult(rows, rowCount, kind == JoinKind.SEMI);
      if (count > 0) {
        return (count == rowCount ? payload : selector.selectRows(payload, rows, count))
            .selectColumns(outputIndexes);
      }
    }
    return null;
  }
}

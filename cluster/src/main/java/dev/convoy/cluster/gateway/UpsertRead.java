package dev.convoy.cluster.gateway;

import com.google.common.collect.Lists;
import dev.convoy.cluster.DeferredUpsert;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.UpsertAction;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.KeyIndex;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns a {@link DeferredUpsert} into a read of its stored rows, and those into writes. */
final class UpsertRead {
  private final DeferredUpsert upsert;
  private final TableDescriptor table;

  /** The table columns of a {@link RowAddress}. */
  private final List<Integer> addressOrdinals;

  /** The columns that are read: the primary key, the row id, and then the others. */
  private final List<Integer> ordinals;

  /** {@code indexedOrdinals} are those of {@link RowAddress#listOrdinals} for an update. */
  UpsertRead(DeferredUpsert upsert, List<Integer> indexedOrdinals) {
    this.upsert = upsert;
    table = upsert.table();
    addressOrdinals =
        ImmutableLists.concatenate(
            List.of(TableDescriptor.ROW_ID_ORDINAL, table.shardKey()), indexedOrdinals);
    ordinals =
        Stream.of(table.primaryKey(), addressOrdinals, upsert.action().listReadOrdinals())
            .flatMap(List::stream)
            .distinct()
            .toList();
  }

  KeyedRead getRead() {
    return new KeyedRead(table, ordinals, upsert.selectKeys());
  }

  /** Replaces {@code storedRows}, the result of {@link #getRead}, and inserts the other rows. */
  void writeRows(List<Batch> storedRows, IndexedTableWriter writer) {
    KeyIndex keys = new KeyIndex(upsert.selectKeys());
    BitSet matchedRows = new BitSet();
    List<CompiledExpression> updatedRow = compileAction();
    BatchBuilder slice = new BatchBuilder(Lists.transform(ordinals, this::getType));
    for (Batch rows : storedRows) {
      for (int offset = 0, count; offset < rows.getRowCount(); offset += count) {
        count = Math.min(rows.getRowCount() - offset, Batch.MAX_ROW_COUNT - slice.getRowCount());
        slice.appendRange(rows, offset, count);
        if (slice.getRowCount() == Batch.MAX_ROW_COUNT) {
          replaceRows(slice.toBatch(), keys, updatedRow, matchedRows, writer);
          slice.clear();
        }
      }
    }
    if (slice.getRowCount() > 0) {
      replaceRows(slice.toBatch(), keys, updatedRow, matchedRows, writer);
    }
    Batch proposedRows =
        upsert.input().selectColumns(IntStream.range(0, table.columns().size()).toArray());
    Batch newRows = AddressedRows.filterBatch(proposedRows, row -> !matchedRows.get(row));
    if (newRows.getRowCount() > 0) {
      writer.insertRows(newRows, table.shardKey());
    }
  }

  private SqlType getType(int ordinal) {
    return ordinal == TableDescriptor.ROW_ID_ORDINAL
        ? SqlType.BIGINT
        : table.columns().get(ordinal).type();
  }

  /** The result reads the input columns, and then those of {@link #ordinals}. */
  private List<CompiledExpression> compileAction() {
    UpsertAction action = upsert.action();
    List<Column> columns = new ArrayList<>(action.inputColumns());
    for (int ordinal : ordinals) {
      columns.add(
          ordinal == TableDescriptor.ROW_ID_ORDINAL
              ? new Column(Integer.MAX_VALUE, "row_id", SqlType.BIGINT)
              : action.storedRow().get(ordinal));
    }
    return action.updatedRow().stream()
        .map(value -> ExpressionCompiler.compile(value, columns, EvaluationContext.DEFAULT))
        .toList();
  }

  private void replaceRows(
      Batch readRows,
      KeyIndex keys,
      List<CompiledExpression> updatedRow,
      BitSet matchedRows,
      IndexedTableWriter writer) {
    int[] allMatches = keys.findMatches(readRows);
    Batch storedRows =
        AddressedRows.filterBatch(readRows, row -> allMatches[row] != KeyIndex.NOT_FOUND);
    int[] matches = Arrays.stream(allMatches).filter(row -> row != KeyIndex.NOT_FOUND).toArray();
    if (matches.length == 0) {
      return;
    }
    Arrays.stream(matches).forEach(matchedRows::set);
    BatchBuilder input = new BatchBuilder(upsert.input().getTypes());
    input.appendSelected(upsert.input(), matches, 0, matches.length);
    Batch pairs = input.toBatch().appendColumns(storedRows);
    Batch newRows =
        new Batch(
            matches.length,
            updatedRow.stream().map(value -> value.evaluate(pairs)).toArray(Vector[]::new));
    checkRowSizes(newRows);
    writer.replaceRows(
        storedRows.selectColumns(addressOrdinals.stream().mapToInt(ordinals::indexOf).toArray()),
        newRows);
  }

  private void checkRowSizes(Batch rows) {
    long byteCount =
        rows.getRetainedBytes() <= upsert.maxRowBytes()
            ? 0
            : IntStream.range(0, rows.getRowCount())
                .mapToLong(row -> BatchSizes.measureRows(rows, row, row + 1))
                .max()
                .orElse(0);
    if (byteCount > upsert.maxRowBytes()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "row is too big for table \"%s\": size %d, maximum size %d"
              .formatted(table.name(), byteCount, upsert.maxRowBytes()));
    }
  }
}

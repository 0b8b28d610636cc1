package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.statement.KeyedTableWriter;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.format.ValueParser;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link PendingChanges} of one table as one statement: a lookup, the deletes, and then
 * the new rows.
 */
final class ChangeWriter {
  private static final int MAX_LOOKUP_KEY_COUNT = 16_384;

  private final TableDescriptor table;
  private final KeyedTableWriter writer;
  private final PendingChanges changes;
  private final List<ValueParser> parsers;
  private final List<Integer> lookupOrdinals;

  /** The columns at {@link #lookupOrdinals} of the rows to delete. */
  private final BatchBuilder storedRows;

  private final ListMultimap<PendingChanges.Entry, Integer> storedIndexes =
      ArrayListMultimap.create();

  ChangeWriter(StatementContext context, TableDescriptor table, PendingChanges changes) {
    this.table = table;
    this.changes = changes;
    writer = new KeyedTableWriter(context, table);
    parsers =
        table.getColumnTypes().stream()
            .map(type -> TextFormat.createParser(type, context.evaluation()))
            .toList();
    Set<Integer> ordinals = new LinkedHashSet<>(changes.getKeyOrdinals());
    ordinals.addAll(writer.listAddressOrdinals(true));
    for (PendingChanges.Entry entry : changes.getEntries()) {
      if (entry.row != null && entry.row.countUnchanged() > 0) {
        IntStream.range(0, parsers.size()).filter(entry.row::isUnchanged).forEach(ordinals::add);
      }
    }
    lookupOrdinals = List.copyOf(ordinals);
    storedRows = createBuilder(lookupOrdinals);
  }

  void writeChanges() {
    List<PendingChanges.Entry> removed =
        changes.getEntries().stream().filter(entry -> entry.deleteCount > 0).toList();
    Lists.partition(removed, MAX_LOOKUP_KEY_COUNT).forEach(this::findStoredRows);
    boolean keepsKey =
        !table.primaryKey().isEmpty() && changes.getKeyOrdinals().containsAll(table.primaryKey());
    Predicate<PendingChanges.Entry> isUpdate =
        entry -> keepsKey && entry.deleteCount == 1 && entry.insertCount == 1;
    for (List<Integer> indexes :
        Lists.partition(
            listStoredIndexes(removed.stream().filter(isUpdate.negate()).toList()),
            Batch.MAX_ROW_COUNT)) {
      writer.deleteRows(createAddresses(indexes, false));
    }
    for (List<PendingChanges.Entry> entries :
        Lists.partition(removed.stream().filter(isUpdate).toList(), Batch.MAX_ROW_COUNT)) {
      writer.updateRows(createAddresses(listStoredIndexes(entries), true), createRows(entries));
    }
    List<PendingChanges.Entry> inserted =
        changes.getEntries().stream()
            .filter(isUpdate.negate())
            .flatMap(entry -> Collections.nCopies(entry.insertCount, entry).stream())
            .toList();
    Lists.partition(inserted, Batch.MAX_ROW_COUNT)
        .forEach(entries -> writer.insertRows(createRows(entries)));
  }

  private void findStoredRows(List<PendingChanges.Entry> entries) {
    List<Integer> keyOrdinals = changes.getKeyOrdinals();
    BatchBuilder builder = createBuilder(keyOrdinals);
    for (int index = 0; index < keyOrdinals.size(); index++) {
      for (PendingChanges.Entry entry : entries) {
        appendValue(entry.key, index, keyOrdinals.get(index), builder.getVector(index));
      }
    }
    Batch keys = createBatch(builder, entries.size(), keyOrdinals.size());
    Map<List<@Nullable Object>, PendingChanges.Entry> missing = HashMap.newHashMap(entries.size());
    for (int row = 0; row < entries.size(); row++) {
      missing.put(getExactKey(keys, row), entries.get(row));
    }
    writer.findRows(
        lookupOrdinals,
        keys,
        batch -> {
          for (int row = 0; row < batch.getRowCount(); row++) {
            PendingChanges.Entry entry = missing.get(getExactKey(batch, row));
            if (entry != null && storedIndexes.get(entry).size() < entry.deleteCount) {
              storedIndexes.put(entry, storedRows.getRowCount());
              storedRows.appendRow(batch, row);
            }
          }
        });
    if (entries.stream().anyMatch(entry -> storedIndexes.get(entry).size() < entry.deleteCount)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          Subscription.describeGap(
              "the source has updated or deleted a row that table \"" + table.name() + "\" lacks"));
    }
  }

  /** Unlike SQL equality, this distinguishes 1.0 from 1.00, and matches NULLs. */
  private List<@Nullable Object> getExactKey(Batch batch, int row) {
    @Nullable Object[] values = new Object[changes.getKeyOrdinals().size()];
    for (int index = 0; index < values.length; index++) {
      Vector vector = batch.getVector(index);
      Object value = vector.getValue(row);
      values[index] =
          value == null || value instanceof Long || value instanceof String
              ? value
              : TextFormat.format(vector.getType(), value, EvaluationContext.DEFAULT);
    }
    return Arrays.asList(values);
  }

  private List<Integer> listStoredIndexes(List<PendingChanges.Entry> entries) {
    return entries.stream().flatMap(entry -> storedIndexes.get(entry).stream()).toList();
  }

  private Batch createAddresses(List<Integer> indexes, boolean isUpdate) {
    List<Integer> ordinals = writer.listAddressOrdinals(isUpdate);
    BatchBuilder addresses = createBuilder(ordinals);
    addresses.appendSelected(
        storedRows
            .toBatch()
            .selectColumns(ordinals.stream().mapToInt(lookupOrdinals::indexOf).toArray()),
        Ints.toArray(indexes),
        0,
        indexes.size());
    return addresses.toBatch();
  }

  private Batch createRows(List<PendingChanges.Entry> entries) {
    BatchBuilder rows = new BatchBuilder(table.getColumnTypes());
    for (PendingChanges.Entry entry : entries) {
      Tuple row = requireNonNull(entry.row);
      for (int ordinal = 0; ordinal < parsers.size(); ordinal++) {
        if (row.isUnchanged(ordinal)) {
          rows.getVector(ordinal)
              .appendRow(
                  storedRows.getVector(lookupOrdinals.indexOf(ordinal)),
                  storedIndexes.get(requireNonNull(entry.origin)).getFirst());
        } else {
          appendValue(row, ordinal, ordinal, rows.getVector(ordinal));
        }
      }
    }
    return createBatch(rows, entries.size(), parsers.size());
  }

  private void appendValue(Tuple tuple, int index, int ordinal, FlatVector target) {
    try {
      tuple.appendValue(index, parsers.get(ordinal), target);
    } catch (SqlException failure) {
      throw new SqlException(
          failure.getState(),
          "column \"%s\" of table \"%s\": %s"
              .formatted(table.columns().get(ordinal).name(), table.name(), failure.getMessage()),
          failure);
    }
  }

  private BatchBuilder createBuilder(List<Integer> ordinals) {
    return new BatchBuilder(
        ordinals.stream()
            .map(ordinal -> table.getStoredType(table.getStoredOrdinal(ordinal)))
            .toList());
  }

  private static Batch createBatch(BatchBuilder builder, int rowCount, int columnCount) {
    return new Batch(
        rowCount,
        IntStream.range(0, columnCount).mapToObj(builder::getVector).toArray(Vector[]::new));
  }
}

package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.statement.KeyedTableWriter;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.subscription.PendingChanges.Entry;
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
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link PendingChanges} of one table as one statement: a lookup, the deletes, and then
 * the new rows.
 */
final class ChangeWriter {
  private static final int MIN_TASK_SIZE = 2048;
  private static final int MAX_TASK_SIZE = 16_384;
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final Executor EXECUTOR =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("subscription-writer").factory());

  /** Supplies the unchanged values of new rows. */
  private interface StoredValues {
    void appendValue(Entry entry, int ordinal, FlatVector target);
  }

  private final TableDescriptor table;
  private final KeyedTableWriter writer;
  private final PendingChanges changes;
  private final EvaluationContext evaluation;
  private final boolean keepsKey;
  private final List<Integer> lookupOrdinals;

  /** The columns at {@link #lookupOrdinals} of the rows to delete. */
  private final BatchBuilder storedRows;

  private final ListMultimap<Entry, Integer> storedIndexes = ArrayListMultimap.create();

  ChangeWriter(StatementContext context, TableDescriptor table, PendingChanges changes) {
    this.table = table;
    this.changes = changes;
    writer = new KeyedTableWriter(context, table);
    evaluation = context.evaluation();
    Set<Integer> ordinals = new LinkedHashSet<>(changes.getKeyOrdinals());
    ordinals.addAll(writer.listAddressOrdinals(true));
    lookupOrdinals = List.copyOf(ordinals);
    storedRows = createBuilder(lookupOrdinals);
    keepsKey =
        !table.primaryKey().isEmpty()
            && changes.getKeyOrdinals().containsAll(table.primaryKey())
            && context.snapshot().getCatalog().getIndexes(table.tableId()).stream()
                .noneMatch(IndexDescriptor::isUnique);
  }

  private void writeChanges() {
    List<Entry> referenced = selectEntries(changes.getEntries(), changes::needsLookup);
    runInParallel(
        referenced, entries -> findStoredRows(entries, lookupOrdinals, this::recordAddresses));
    List<Entry> removed = selectEntries(referenced, entry -> entry.deleteCount > 0);
    if (storedRows.getRowCount() < removed.stream().mapToInt(entry -> entry.deleteCount).sum()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          Subscription.describeGap(
              "the source has updated or deleted a row that table \"" + table.name() + "\" lacks"));
    }
    Lists.partition(
            listStoredIndexes(selectEntries(removed, entry -> !isUpdate(entry))),
            Batch.MAX_ROW_COUNT)
        .forEach(indexes -> writer.deleteRows(createAddresses(indexes, false)));
    Map<Boolean, List<Entry>> byCompleteness =
        changes.getEntries().stream()
            .filter(entry -> entry.insertCount > 0)
            .collect(Collectors.partitioningBy(entry -> requireNonNull(entry.row).isComplete()));
    runInParallel(requireNonNull(byCompleteness.get(true)), entries -> writeRows(entries, null));
    Lists.partition(requireNonNull(byCompleteness.get(false)), MAX_TASK_SIZE)
        .forEach(this::writeIncompleteRows);
  }

  /**
   * The tasks compute for long, so they run on threads that the system can preempt. No task
   * outlives the call.
   */
  private void runInParallel(List<Entry> entries, Consumer<List<Entry>> task) {
    int taskSize =
        Math.clamp(Math.ceilDiv(entries.size(), THREAD_COUNT), MIN_TASK_SIZE, MAX_TASK_SIZE);
    awaitAll(
        Lists.partition(entries, taskSize).stream()
            .map(part -> CompletableFuture.runAsync(() -> task.accept(part), EXECUTOR)));
  }

  private static void awaitAll(Stream<CompletableFuture<Void>> tasks) {
    try {
      CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException failure) {
      Throwables.throwIfInstanceOf(requireNonNull(failure.getCause()), CopyRequiredException.class);
      throw SqlException.from(failure);
    }
  }

  /**
   * An interrupt of the caller does not reach these threads, where it would close a replica's file.
   */
  static void writeTables(List<ChangeWriter> writers) {
    awaitAll(
        writers.stream()
            .map(
                writer ->
                    CompletableFuture.runAsync(writer::writeChanges, Thread::startVirtualThread)));
  }

  private static List<Entry> selectEntries(Collection<Entry> entries, Predicate<Entry> isSelected) {
    return entries.stream().filter(isSelected).toList();
  }

  private boolean isUpdate(Entry entry) {
    return keepsKey && entry.deleteCount == 1 && entry.insertCount == 1;
  }

  /**
   * A lookup that moves to another replica can repeat a row, but only for a primary key, which has
   * one.
   */
  private synchronized void recordAddresses(Batch batch, IntFunction<@Nullable Entry> entryFinder) {
    boolean isPrimaryKey = changes.getKeyOrdinals().equals(table.primaryKey());
    for (int row = 0; row < batch.getRowCount(); row++) {
      Entry entry = entryFinder.apply(row);
      if (entry == null) {
        continue;
      }
      int rowCount = storedIndexes.get(entry).size();
      changes.checkStoredRowCount(entry, isPrimaryKey ? 1 : rowCount + 1);
      if (rowCount < entry.deleteCount) {
        storedIndexes.put(entry, storedRows.getRowCount());
        storedRows.appendRow(batch, row);
      }
    }
  }

  /** Unchanged values can be large, so each batch of them is written as it is read. */
  private void writeIncompleteRows(List<Entry> entries) {
    Set<Integer> ordinalSet = new LinkedHashSet<>(changes.getKeyOrdinals());
    Map<Entry, Entry> entriesByOrigin = new HashMap<>();
    for (Entry entry : entries) {
      IntStream.range(0, table.columns().size())
          .filter(requireNonNull(entry.row)::isUnchanged)
          .forEach(ordinalSet::add);
      entriesByOrigin.put(requireNonNull(entry.origin), entry);
    }
    List<Integer> ordinals = List.copyOf(ordinalSet);
    findStoredRows(
        List.copyOf(entriesByOrigin.keySet()),
        ordinals,
        (batch, entryFinder) -> {
          Map<Entry, Integer> rowsByEntry = new HashMap<>();
          for (int row = 0; row < batch.getRowCount(); row++) {
            Entry entry = entriesByOrigin.get(entryFinder.apply(row));
            if (entry != null) {
              rowsByEntry.put(entry, row);
            }
          }
          writeRows(
              rowsByEntry.keySet(),
              (entry, ordinal, target) ->
                  target.appendRow(
                      batch.getVector(ordinals.indexOf(ordinal)),
                      requireNonNull(rowsByEntry.get(entry))));
          rowsByEntry.keySet().forEach(entry -> entriesByOrigin.remove(entry.origin));
        });
    Preconditions.checkState(
        entriesByOrigin.isEmpty(), "a second lookup lacks %s rows", entriesByOrigin.size());
  }

  private void writeRows(Collection<Entry> entries, @Nullable StoredValues storedValues) {
    for (List<Entry> part :
        Lists.partition(selectEntries(entries, this::isUpdate), Batch.MAX_ROW_COUNT)) {
      writer.updateRows(
          createAddresses(listStoredIndexes(part), true), createRows(part, storedValues));
    }
    List<Entry> inserted =
        entries.stream()
            .filter(entry -> !isUpdate(entry))
            .flatMap(entry -> Collections.nCopies(entry.insertCount, entry).stream())
            .toList();
    Lists.partition(inserted, Batch.MAX_ROW_COUNT)
        .forEach(part -> writer.insertRows(createRows(part, storedValues)));
  }

  /**
   * {@code consumer} gets each batch, and a function that returns the entry with the key of one of
   * its rows.
   */
  private void findStoredRows(
      List<Entry> entries,
      List<Integer> ordinals,
      BiConsumer<Batch, IntFunction<@Nullable Entry>> consumer) {
    List<Integer> keyOrdinals = changes.getKeyOrdinals();
    Batch keys =
        new Batch(
            entries.size(),
            IntStream.range(0, keyOrdinals.size())
                .mapToObj(
                    index ->
                        parseColumn(
                            entries, entry -> entry.key, index, keyOrdinals.get(index), null))
                .toArray(Vector[]::new));
    Map<List<@Nullable Object>, Entry> entriesByKey = HashMap.newHashMap(entries.size());
    for (int row = 0; row < entries.size(); row++) {
      entriesByKey.put(getExactKey(keys, row), entries.get(row));
    }
    writer.findRows(
        ordinals,
        keys,
        batch -> consumer.accept(batch, row -> entriesByKey.get(getExactKey(batch, row))));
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

  private List<Integer> listStoredIndexes(List<Entry> entries) {
    return entries.stream().flatMap(entry -> storedIndexes.get(entry).stream()).toList();
  }

  private synchronized Batch createAddresses(List<Integer> indexes, boolean isUpdate) {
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

  private Batch createRows(List<Entry> entries, @Nullable StoredValues storedValues) {
    return new Batch(
        entries.size(),
        IntStream.range(0, table.columns().size())
            .mapToObj(
                ordinal ->
                    parseColumn(
                        entries,
                        entry -> requireNonNull(entry.row),
                        ordinal,
                        ordinal,
                        storedValues))
            .toArray(Vector[]::new));
  }

  /**
   * Returns the values at {@code index} of the entries' tuples, in the type of the column {@code
   * ordinal}.
   */
  private FlatVector parseColumn(
      List<Entry> entries,
      Function<Entry, Tuple> tupleGetter,
      int index,
      int ordinal,
      @Nullable StoredValues storedValues) {
    ColumnDescriptor column = table.columns().get(ordinal);
    ValueParser parser = TextFormat.createParser(column.type(), evaluation);
    FlatVector values = FlatVector.create(column.type());
    try {
      for (Entry entry : entries) {
        Tuple tuple = tupleGetter.apply(entry);
        if (storedValues != null && tuple.isUnchanged(index)) {
          storedValues.appendValue(entry, ordinal, values);
        } else {
          tuple.appendValue(index, parser, values);
        }
      }
    } catch (SqlException failure) {
      throw new SqlException(
          failure.getState(),
          "column \"%s\" of table \"%s\": %s"
              .formatted(column.name(), table.name(), failure.getMessage()),
          failure);
    }
    return values;
  }

  private BatchBuilder createBuilder(List<Integer> ordinals) {
    return new BatchBuilder(
        ordinals.stream()
            .map(ordinal -> table.getStoredType(table.getStoredOrdinal(ordinal)))
            .toList());
  }
}

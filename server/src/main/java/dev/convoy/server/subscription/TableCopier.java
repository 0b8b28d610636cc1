package dev.convoy.server.subscription;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.postgresql.copy.PGCopyInputStream;

/** Copies tables from an exported snapshot, by ranges of pages over several connections. */
record TableCopier(
    Subscription.Source source,
    SourceConnection.SlotSnapshot snapshot,
    SubscriptionProgress progress,
    CopiedNames names) {
  private static final int CONNECTION_COUNT = 4;
  private static final int PAGES_PER_RANGE = 4096;

  /** Stores rows in the text format of COPY, and returns their count. Several threads call it. */
  interface RowLoader {
    long loadRows(InputStream input) throws IOException;
  }

  private interface RangeReader {
    void readRange(Range range, InputStream input) throws IOException;
  }

  private record Range(
      PublishedTable table,
      PublishedTable.Heap heap,
      String heapName,
      long heapBytes,
      String rowsSql,
      RowLoader loader) {}

  /** {@code connection} has imported the snapshot. No thread outlives the call. */
  void copyTables(SourceConnection connection, Map<PublishedTable, RowLoader> loaders)
      throws InterruptedException {
    List<Range> ranges = new ArrayList<>();
    loaders.forEach(
        (table, loader) ->
            table
                .heaps()
                .forEach(heap -> ranges.addAll(listRanges(connection, table, heap, loader))));
    progress.startCopy(ranges.size());
    // A TRUNCATE before a heap is read repeats the whole copy.
    ranges.sort(
        Comparator.comparing((Range range) -> !progress.wasRewritten(range.heap().oid()))
            .thenComparingLong(Range::heapBytes));
    // So does a rename before the names are checked.
    int namesEndIndex =
        Lists.transform(ranges, range -> CopiedNames.isPrintedBy(range.table())).lastIndexOf(true)
            + 1;
    Map<Range, HashCode> hashesByRange = new ConcurrentHashMap<>();
    RangeReader loader = (range, input) -> loadRange(range, input, hashesByRange);
    copyInParallel(new ConcurrentLinkedQueue<>(ranges.subList(0, namesEndIndex)), loader);
    if (names.requireSameNames(connection)) {
      verifyRanges(connection, hashesByRange);
    }
    copyInParallel(
        new ConcurrentLinkedQueue<>(ranges.subList(namesEndIndex, ranges.size())), loader);
  }

  /** Adds the hash of the text to {@code hashesByRange} if that text has names of objects. */
  private void loadRange(Range range, InputStream input, Map<Range, HashCode> hashesByRange)
      throws IOException {
    if (CopiedNames.isPrintedBy(range.table())) {
      HashingInputStream hashingInput = new HashingInputStream(Hashing.sha256(), input);
      progress.finishRange(range.loader().loadRows(hashingInput));
      hashesByRange.put(range, hashingInput.hash());
    } else {
      progress.finishRange(range.loader().loadRows(input));
    }
  }

  /**
   * Reads each range again between two checks of the names. Its text differs from the loaded text
   * only if an object had another name during one of the two reads.
   */
  private void verifyRanges(SourceConnection connection, Map<Range, HashCode> hashesByRange) {
    copyRanges(
        new ArrayDeque<>(hashesByRange.keySet()),
        (range, input) -> {
          var _ = names.requireSameNames(connection);
          HashingInputStream hashingInput = new HashingInputStream(Hashing.sha256(), input);
          hashingInput.transferTo(OutputStream.nullOutputStream());
          var _ = names.requireSameNames(connection);
          if (!hashingInput.hash().equals(hashesByRange.get(range))) {
            throw CopiedNames.createRenameFailure();
          }
        });
  }

  private void copyInParallel(Queue<Range> ranges, RangeReader reader) throws InterruptedException {
    int threadCount = Math.min(CONNECTION_COUNT, ranges.size());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<Boolean> results = new ExecutorCompletionService<>(executor);
      try {
        for (int index = 0; index < threadCount; index++) {
          var _ = results.submit(() -> copyRanges(ranges, reader), true);
        }
        for (int index = 0; index < threadCount; index++) {
          results.take().get();
        }
      } catch (ExecutionException failure) {
        throw SourceConnection.convertFailure(failure);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private static List<Range> listRanges(
      SourceConnection connection,
      PublishedTable table,
      PublishedTable.Heap heap,
      RowLoader loader) {
    String columns =
        table.listColumnNames().stream()
            .map(SourceConnection::quoteName)
            .collect(Collectors.joining(", "));
    return connection.queryRows(
        """
        SELECT oid::regclass::text, generate_series(0, size / current_setting('block_size')::int, ?), size
        FROM pg_class, coalesce(pg_relation_size(oid), 0) size WHERE oid = ?
        """,
        row ->
            new Range(
                table,
                heap,
                row.getString(1),
                row.getLong(3),
                "SELECT %s FROM ONLY %s WHERE ctid >= '(%s,0)' AND ctid < '(%s,0)' AND (%s)"
                    .formatted(
                        columns,
                        row.getString(1),
                        row.getLong(2),
                        row.getLong(2) + PAGES_PER_RANGE,
                        heap.rowFilter()),
                loader),
        PAGES_PER_RANGE,
        heap.oid());
  }

  private void copyRanges(Queue<Range> ranges, RangeReader reader) {
    try (SourceConnection connection = SourceConnection.open(source, false)) {
      connection.importSnapshot(snapshot);
      // Each read of a range must return its rows in the same order.
      connection.executeSql(
          "SET max_parallel_workers_per_gather = 0; SET synchronize_seqscans = off; SAVEPOINT unlocked");
      long lockedOid = 0;
      for (Range range = ranges.poll(); range != null; range = ranges.poll()) {
        if (range.heap().oid() != lockedOid) {
          // The source's DDL need not wait for the lock of a heap that has been read.
          connection.executeSql("ROLLBACK TO unlocked");
          lockedOid = range.heap().oid();
        }
        lockHeap(connection, range);
        requireSameColumns(connection, range);
        names.addReferences(connection, range.table(), range.rowsSql());
        String sql = "COPY (" + range.rowsSql() + ") TO STDOUT";
        reader.readRange(range, new PGCopyInputStream(connection.getDriverConnection(), sql));
      }
    } catch (SQLException | IOException failure) {
      throw SourceConnection.convertFailure(failure);
    }
  }

  /** A table that was truncated or rewritten after the snapshot would appear empty in it. */
  private void lockHeap(SourceConnection connection, Range range) {
    connection.executeSql("SELECT FROM ONLY " + range.heapName() + " LIMIT 0");
    if (!connection
        .queryTexts(
            "SELECT pg_relation_filenode(?::text::regclass) = ?",
            range.heapName(),
            range.heap().fileNode())
        .contains("t")) {
      progress.recordRewrittenHeap(range.heap().oid());
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "source table " + range.heapName() + " was truncated or rewritten during the copy");
    }
  }

  /**
   * COPY resolves its columns in the latest catalog, as pg_typeof and pg_identify_object_as_address
   * do, whereas pg_attribute shows the snapshot. The row filter can name unpublished columns. The
   * heap's lock prevents any later change.
   */
  private static void requireSameColumns(SourceConnection connection, Range range) {
    String types =
        range.table().listColumnNames().stream()
            .map(name -> "pg_typeof(heap." + SourceConnection.quoteName(name) + ")")
            .collect(Collectors.joining(", "));
    if (!connection
        .queryTexts(
            """
            SELECT ARRAY[%s]::oid[] = ?::int8[]::oid[] AND NOT EXISTS (
              SELECT FROM pg_attribute a WHERE a.attrelid = ? AND a.attnum > 0
                AND (a.attname = ANY (?::name[]) OR strpos(nullif(?, 'true'), quote_ident(a.attname)) > 0) AND a.attname::text
                IS DISTINCT FROM (pg_identify_object_as_address('pg_class'::regclass, a.attrelid, a.attnum)).object_names[3])
            FROM (SELECT) single_row LEFT JOIN ONLY %s heap ON false
            """
                .formatted(types, range.heapName()),
            range.table().attributes().stream()
                .mapToLong(PublishedTable.Attribute::typeOid)
                .toArray(),
            range.heap().oid(),
            range.table().listColumnNames().toArray(String[]::new),
            range.heap().rowFilter())
        .contains("t")) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a column of source table " + range.heapName() + " has changed during the copy");
    }
  }
}

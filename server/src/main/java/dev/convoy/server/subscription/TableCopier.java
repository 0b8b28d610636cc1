package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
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
import java.util.Set;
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

  /** How many consecutive reads of one verification may overlap a change of a referenced object. */
  private static final int MAX_OVERLAP_COUNT = 200;

  /** Stores rows in the text format of COPY, and returns their count. Several threads call it. */
  interface RowLoader {
    long loadRows(InputStream input) throws IOException;
  }

  private interface RangeReader {
    void readRange(SourceConnection connection, Range range) throws SQLException, IOException;
  }

  private record Range(
      PublishedTable table,
      PublishedTable.Heap heap,
      String heapName,
      long heapBytes,
      long startPage,
      long endPage,
      RowLoader loader) {
    String formatQuery() {
      return formatQuery(startPage, endPage);
    }

    String formatQuery(long queryStartPage, long queryEndPage) {
      return "SELECT %s FROM ONLY %s WHERE ctid >= '(%s,0)' AND ctid < '(%s,0)' AND (%s)"
          .formatted(
              table.listColumnNames().stream()
                  .map(SourceConnection::quoteName)
                  .collect(Collectors.joining(", ")),
              heapName,
              queryStartPage,
              queryEndPage,
              heap.rowFilter());
    }
  }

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
    Map<Range, Long> hashesByRange = new ConcurrentHashMap<>();
    RangeReader loader = (reader, range) -> loadRange(reader, range, hashesByRange);
    copyInParallel(new ConcurrentLinkedQueue<>(ranges.subList(0, namesEndIndex)), loader);
    if (names.requireSameNames(connection)) {
      copyRanges(
          new ArrayDeque<>(hashesByRange.keySet()),
          (reader, range) -> verifyRange(reader, range, requireNonNull(hashesByRange.get(range))));
    }
    copyInParallel(
        new ConcurrentLinkedQueue<>(ranges.subList(namesEndIndex, ranges.size())), loader);
  }

  /** Adds the hash of the text to {@code hashesByRange} if that text has names of objects. */
  private void loadRange(SourceConnection connection, Range range, Map<Range, Long> hashesByRange)
      throws SQLException, IOException {
    List<Long> oids = names.addReferences(connection, range.table(), range.formatQuery());
    names.requireRoleVersions(range.table(), oids);
    InputStream input = openCopy(connection, range.formatQuery());
    if (CopiedNames.isPrintedBy(range.table())) {
      RowHashingInputStream hashingInput = new RowHashingInputStream(input);
      progress.finishRange(range.loader().loadRows(hashingInput));
      hashesByRange.put(range, hashingInput.getHashSum());
    } else {
      progress.finishRange(range.loader().loadRows(input));
    }
  }

  private void verifyRange(SourceConnection connection, Range range, long loadedHash)
      throws SQLException, IOException {
    if (computeExpectedHash(connection, range) != loadedHash) {
      throw CopiedNames.createRenameFailure();
    }
  }

  /**
   * Returns the hash of the text of {@code range} with the names of the snapshot. A read counts
   * only if the objects that it names have the same versions before and after it. Otherwise it is
   * repeated with half of its pages.
   */
  private long computeExpectedHash(SourceConnection connection, Range range)
      throws SQLException, IOException {
    long hashSum = 0;
    long pageCount = range.endPage() - range.startPage();
    int overlapCount = 0;
    connection.executeSql("SAVEPOINT catalog_unlocked");
    for (long page = range.startPage(); page < range.endPage(); ) {
      pageCount = Math.clamp(pageCount, 1, range.endPage() - page);
      String rowsSql = range.formatQuery(page, page + pageCount);
      List<Long> oids = CopiedNames.readReferences(connection, range.table(), rowsSql);
      Set<CopiedNames.ObjectVersion> versions = names.readLatestVersions(oids);
      // This acquires locks on the catalog, at which the backend discards its outdated names.
      var _ = names.requireSnapshotNames(connection, oids, versions);
      RowHashingInputStream input = new RowHashingInputStream(openCopy(connection, rowsSql));
      input.transferTo(OutputStream.nullOutputStream());
      if (names.readLatestVersions(oids).equals(versions)) {
        hashSum += input.getHashSum();
        page += pageCount;
        pageCount *= 2;
        overlapCount = 0;
      } else if (++overlapCount < MAX_OVERLAP_COUNT) {
        pageCount /= 2;
      } else {
        throw CopiedNames.createRenameFailure();
      }
      connection.executeSql("ROLLBACK TO catalog_unlocked");
    }
    connection.executeSql("RELEASE catalog_unlocked");
    return hashSum;
  }

  private static InputStream openCopy(SourceConnection connection, String rowsSql)
      throws SQLException {
    return new PGCopyInputStream(
        connection.getDriverConnection(), "COPY (" + rowsSql + ") TO STDOUT");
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
    return connection.queryRows(
        """
        SELECT oid::regclass::text, generate_series(0, page_count, ?), size, page_count
        FROM pg_class, coalesce(pg_relation_size(oid), 0) size,
          int8div(size, current_setting('block_size')::int) page_count WHERE oid = ?
        """,
        row ->
            new Range(
                table,
                heap,
                row.getString(1),
                row.getLong(3),
                row.getLong(2),
                Math.min(row.getLong(2) + PAGES_PER_RANGE, row.getLong(4) + 1),
                loader),
        PAGES_PER_RANGE,
        heap.oid());
  }

  private void copyRanges(Queue<Range> ranges, RangeReader reader) {
    Range range = ranges.poll();
    try (SourceConnection connection = SourceConnection.open(source, false)) {
      connection.importSnapshot(snapshot);
      connection.executeSql("SAVEPOINT unlocked");
      long lockedOid = 0;
      for (; range != null; range = ranges.poll()) {
        if (range.heap().oid() != lockedOid) {
          // The source's DDL need not wait for the lock of a heap that has been read.
          connection.executeSql("ROLLBACK TO unlocked");
          lockedOid = range.heap().oid();
        }
        lockHeap(connection, range);
        requireSameColumns(connection, range);
        reader.readRange(connection, range);
      }
    } catch (SQLException | IOException | SqlException | OutOfMemoryError cause) {
      // The connection is closed. Otherwise the measurement could queue behind DDL that waits for
      // it.
      SqlException failure =
          cause instanceof SqlException converted
              ? converted
              : SourceConnection.convertFailure(cause);
      throw range == null
          ? failure
          : new OversizedRows(source)
              .convertCopyFailure(failure, snapshot, range.heapName(), range.formatQuery());
    }
  }

  /** A table that was truncated or rewritten after the snapshot would appear empty in it. */
  private void lockHeap(SourceConnection connection, Range range) {
    try {
      connection.executeSql("SELECT FROM ONLY " + range.heapName() + " LIMIT 0");
    } catch (SqlException failure) {
      // With a cause, the subscriber would see the SQLSTATE of the source.
      throw failure.getState() == SqlState.UNDEFINED_TABLE
          ? new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "source table " + range.heapName() + " was renamed or dropped during the copy")
          : failure;
    }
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

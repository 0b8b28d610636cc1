package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.Chunk;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint file that holds a replica's state apart from segment contents. Stamps are
 * referenced by index.
 */
record Manifest(
    long resolvedVersion,
    long horizon,
    long nextSegmentId,
    long compactionCount,
    List<StampEntry> stamps,
    List<TransactionEntry> transactions,
    List<TableEntry> tables,
    Map<Long, Long> dropVersions,
    List<CompactionJob> compactionJobs) {
  static final String FILE_NAME = "manifest";
  private static final int FORMAT_VERSION = 1;
  private static final int NO_STAMP = -1;

  record StampEntry(TransactionId transaction, int statementNumber, long version) {}

  record TransactionEntry(
      TransactionId id,
      long version,
      long heapBytes,
      Map<Integer, Integer> stampsByWriteNumber,
      List<ShardCommand.Rollback> rollbacks,
      List<ShardCommand.PayloadChunk> chunks,
      List<Long> segmentTableIds) {}

  record TableEntry(
      TableDescriptor descriptor,
      List<SegmentEntry> segments,
      byte[] recentRows,
      int[] insertStamps,
      int[] deleteStamps) {}

  record SegmentEntry(long id, String checksum, int stamp, int[] markPositions, int[] markStamps) {}

  static String getFileName(long segmentId) {
    return segmentId + ".segment";
  }

  private static final class StampTable {
    final List<StampEntry> entries = new ArrayList<>();
    private final IdentityHashMap<WriteStamp, Integer> indexes = new IdentityHashMap<>();

    int getIndex(@Nullable WriteStamp stamp) {
      return stamp == null
          ? NO_STAMP
          : indexes.computeIfAbsent(
              stamp,
              key -> {
                entries.add(
                    new StampEntry(
                        key.getTransaction(), key.getStatementNumber(), key.getVersion()));
                return entries.size() - 1;
              });
    }
  }

  static Manifest capture(ReplicaState state) {
    StampTable stamps = new StampTable();
    List<TransactionEntry> transactions = new ArrayList<>();
    state.transactions.forEach(
        (id, transaction) -> {
          Map<Integer, Integer> writes = new TreeMap<>();
          transaction.stampsByWriteNumber.forEach(
              (writeNumber, stamp) -> writes.put(writeNumber, stamps.getIndex(stamp)));
          List<ShardCommand.PayloadChunk> chunks =
              transaction.chunksByWriteNumber.values().stream()
                  .flatMap(byIndex -> byIndex.values().stream())
                  .toList();
          transactions.add(
              new TransactionEntry(
                  id,
                  transaction.version,
                  transaction.heapBytes,
                  writes,
                  List.copyOf(transaction.rollbacks),
                  chunks,
                  List.copyOf(transaction.segmentTableIds)));
        });
    List<TableEntry> tables =
        state.tables.values().stream().map(table -> captureTable(table, stamps)).toList();
    return new Manifest(
        state.resolvedVersion,
        state.horizon,
        state.nextSegmentId,
        state.compactionCount,
        stamps.entries,
        transactions,
        tables,
        new TreeMap<>(state.dropVersions),
        List.copyOf(state.compactionJobs));
  }

  private static TableEntry captureTable(StoredTable table, StampTable stamps) {
    List<SegmentEntry> segments =
        table.getSegments().stream()
            .map(
                stored ->
                    new SegmentEntry(
                        stored.id(),
                        stored.checksum(),
                        stamps.getIndex(stored.stamp()),
                        stored.marks().positions(),
                        Arrays.stream(stored.marks().stamps())
                            .mapToInt(stamps::getIndex)
                            .toArray()))
            .toList();
    RecentRows recent = table.getRecentRows();
    ByteWriter rows = new ByteWriter();
    PayloadEncoder.writeRowList(recent.getRows(), rows);
    return new TableEntry(
        table.getDescriptor(),
        segments,
        rows.toByteArray(),
        IntStream.range(0, recent.getRowCount())
            .map(row -> stamps.getIndex(recent.getInsertStamp(row)))
            .toArray(),
        IntStream.range(0, recent.getRowCount())
            .map(row -> stamps.getIndex(recent.findDeleteStamp(row)))
            .toArray());
  }

  /** Fills the empty {@code state}, linking the segments in {@code directory}. */
  void restore(ReplicaState state, Path directory) throws IOException {
    state.resolvedVersion = resolvedVersion;
    state.horizon = horizon;
    state.nextSegmentId = nextSegmentId;
    state.compactionCount = compactionCount;
    state.dropVersions.putAll(dropVersions);
    state.compactionJobs.addAll(compactionJobs);
    List<WriteStamp> restoredStamps =
        stamps.stream()
            .map(
                entry ->
                    new WriteStamp(entry.transaction(), entry.statementNumber(), entry.version()))
            .toList();
    for (TransactionEntry entry : transactions) {
      TransactionState transaction = new TransactionState();
      entry.chunks().forEach(transaction::addChunk);
      entry
          .stampsByWriteNumber()
          .forEach(
              (writeNumber, index) ->
                  transaction.stampsByWriteNumber.put(writeNumber, restoredStamps.get(index)));
      transaction.rollbacks.addAll(entry.rollbacks());
      transaction.segmentTableIds.addAll(entry.segmentTableIds());
      transaction.version = entry.version();
      transaction.heapBytes = entry.heapBytes();
      state.transactions.put(entry.id(), transaction);
    }
    for (TableEntry entry : tables) {
      restoreTable(entry, state, restoredStamps, directory);
    }
  }

  private static void restoreTable(
      TableEntry entry, ReplicaState state, List<WriteStamp> stamps, Path directory)
      throws IOException {
    StoredTable table = new StoredTable(entry.descriptor(), state.files);
    state.tables.put(entry.descriptor().tableId(), table);
    for (SegmentEntry segment : entry.segments()) {
      DeleteMarks marks =
          new DeleteMarks(
              segment.markPositions(),
              Arrays.stream(segment.markStamps()).mapToObj(stamps::get).toArray(WriteStamp[]::new));
      table.addSegment(
          new StoredSegment(
              segment.id(),
              state.files.link(directory.resolve(getFileName(segment.id()))),
              segment.checksum(),
              stamps.get(segment.stamp()),
              marks,
              System.nanoTime()));
    }
    Batch rows =
        PayloadEncoder.readRowList(
            entry.recentRows(), StoredTable.getTypesWithRowId(entry.descriptor()));
    for (int row = 0; row < rows.getRowCount(); row++) {
      int deleteStamp = entry.deleteStamps()[row];
      table
          .getRecentRows()
          .appendRow(
              rows,
              row,
              stamps.get(entry.insertStamps()[row]),
              deleteStamp == NO_STAMP ? null : stamps.get(deleteStamp));
    }
  }

  /** Returns the format version, the record and the checksum of both. */
  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeInt(FORMAT_VERSION);
    RecordCodec.write(this, output);
    output.writeInt(Chunk.computeChecksum(output.getBuffer(), 0, output.getSize()));
    return output.toByteArray();
  }

  static Manifest read(Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    byte[] bytes = Files.readAllBytes(path);
    int length = bytes.length - Integer.BYTES;
    if (length < 0
        || new ByteReader(bytes, length, Integer.BYTES).readInt()
            != Chunk.computeChecksum(bytes, 0, length)) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED, "checkpoint manifest " + path + " has a wrong checksum");
    }
    ByteReader input = new ByteReader(bytes);
    int formatVersion = input.readInt();
    if (formatVersion != FORMAT_VERSION) {
      throw SqlException.createUnsupported(
          "format version " + formatVersion + " of checkpoint manifest " + path);
    }
    return RecordCodec.read(input, Manifest.class);
  }
}

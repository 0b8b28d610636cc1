package dev.convoy.storage.segment;

import com.google.common.primitives.Ints;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.RowIds;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Chooses and writes the {@link PositionIndex position indexes} of one segment. */
final class PositionIndexWriter {
  // A key column with at most this many rows per value makes indexes of the others needless.
  private static final int MAX_ROWS_PER_VALUE = 8;
  private static final int MIN_DISTINCT_COUNT = 256;
  // The distinct counts are estimates with a standard error of 3%.
  private static final double MIN_UNIQUE_SHARE = 0.85;
  // From this mean distance of its keys on, most lookups in a segment's range fail.
  private static final int MIN_BLOOM_DISTANCE = 256;
  // From this mean distance on, hashes take much less space than values.
  private static final int MIN_HASHED_DISTANCE = 1 << 20;
  // The bits of a hashed key beyond those of the row count.
  private static final int FINGERPRINT_BITS = 7;
  private static final int MAX_FILTERED_ROW_ID_COUNT = 1 << 15;

  private final RowLayout layout;
  private final ByteWriter output;
  private final List<PositionIndex> indexes = new ArrayList<>();

  PositionIndexWriter(RowLayout layout, ByteWriter output) {
    this.layout = layout;
    this.output = output;
  }

  /**
   * {@code distinctCounts} has an estimate for each of {@code columns}, the headers of {@code
   * rows}, and 0 for one with NULLs.
   */
  List<PositionIndex> writeIndexes(
      TableDescriptor table, Batch rows, List<ColumnHeader> columns, double[] distinctCounts) {
    for (int ordinal : chooseKeyColumns(table, distinctCounts)) {
      FlatVector keys = rows.getVector(ordinal).flatten();
      ColumnHeader column = columns.get(ordinal);
      writeIndex(
          ordinal,
          keys,
          keys instanceof LongVector
              ? ((double) column.maximum() - column.minimum()) / rows.getRowCount()
              : Double.POSITIVE_INFINITY);
    }
    int rowIdIndex = rows.getColumnCount() - Segment.HIDDEN_COLUMN_COUNT;
    // Row ids are stored exactly. The header's ranges replace a Bloom filter, except among the
    // small segments of updated rows, whose ranges overlap.
    boolean hasScatteredIds =
        RowIds.isSuccessor(columns.get(rowIdIndex).minimum())
            && rows.getRowCount() <= MAX_FILTERED_ROW_ID_COUNT;
    writeIndex(
        Segment.ROW_ID_ORDINAL,
        rows.getVector(rowIdIndex).flatten(),
        hasScatteredIds ? MIN_BLOOM_DISTANCE : 0);
    return indexes;
  }

  /** Writes one index on a composite key, unless a column alone nearly identifies each row. */
  List<WholeKeyIndex> writeWholeKeyIndexes(
      TableDescriptor table, Batch rows, double[] distinctCounts) {
    List<Integer> ordinals = table.primaryKey();
    if (ordinals.size() < 2
        || ordinals.stream()
            .anyMatch(
                ordinal ->
                    ordinal >= distinctCounts.length
                        || distinctCounts[ordinal] >= MIN_UNIQUE_SHARE * rows.getRowCount())) {
      return List.of();
    }
    writeIndex(
        WholeKeyIndex.HASH_ORDINAL,
        SearchKeys.hashWholeKeys(rows.selectColumns(Ints.toArray(ordinals))),
        Double.POSITIVE_INFINITY);
    return List.of(new WholeKeyIndex(ordinals, indexes.removeLast()));
  }

  /** Prefers the shard key, by which tables are joined. */
  private List<Integer> chooseKeyColumns(TableDescriptor table, double[] distinctCounts) {
    List<Integer> ordinals =
        table.primaryKey().stream().filter(ordinal -> ordinal < distinctCounts.length).toList();
    return ordinals.stream()
        .filter(ordinal -> distinctCounts[ordinal] * MAX_ROWS_PER_VALUE >= layout.rows().length)
        .min(Comparator.comparingInt(ordinal -> ordinal == table.shardKey() ? -1 : ordinal))
        .map(List::of)
        .orElseGet(
            () ->
                ordinals.stream()
                    .filter(ordinal -> distinctCounts[ordinal] >= MIN_DISTINCT_COUNT)
                    .toList());
  }

  private void writeIndex(int storedOrdinal, FlatVector column, double meanDistance) {
    int rowCount = column.getRowCount();
    boolean hasBloom = meanDistance >= MIN_BLOOM_DISTANCE;
    long[] hashes = hasBloom ? SearchKeys.hashRows(column) : new long[0];
    int hashBits =
        meanDistance < MIN_HASHED_DISTANCE
            ? 0
            : Integer.SIZE - Integer.numberOfLeadingZeros(rowCount) + FINGERPRINT_BITS;
    long[] source = hashBits == 0 ? ((LongVector) column).getValues() : hashes;
    LongVector keyVector = new LongVector(SqlType.BIGINT);
    keyVector.reset(rowCount);
    long[] keys = keyVector.getValues();
    // In input order, ascending keys need no sort.
    int[] positions = new int[rowCount];
    boolean isAscending = true;
    for (int position = 0; position < rowCount; position++) {
      int row = layout.rows()[position];
      keys[position] = source[row] >> -hashBits;
      positions[row] = position;
      isAscending &= position == 0 || keys[position - 1] <= keys[position];
    }
    if (isAscending && !hasBloom) {
      // The block ranges locate each key.
      return;
    }
    Level level = sortEntries(keyVector, positions);
    int height = 0;
    for (level = writeNodes(level); level.keys().length > 1; level = writeNodes(level)) {
      height++;
    }
    Chunk root = Chunk.ofBounds(level.pointers()[0], level.pointers()[1]);
    int lineCount = hasBloom ? BloomLines.write(hashes, output) : 0;
    int bloomOffset = output.getSize() - lineCount * BloomLines.LINE_BYTES;
    indexes.add(new PositionIndex(storedOrdinal, hashBits, height, root, bloomOffset, lineCount));
  }

  /**
   * The entries of all nodes of one height. Above the leaves, there is one more pointer than keys.
   */
  private record Level(long[] keys, long[] pointers) {}

  /** Equal keys keep their order in {@code positions}, which it may overwrite. */
  private static Level sortEntries(LongVector keyVector, int[] positions) {
    long[] keys = keyVector.getValues();
    int rowCount = positions.length;
    Level level = new Level(new long[rowCount], new long[rowCount]);
    DenseValues dense = DenseValues.tryCreate(keys, rowCount);
    if (dense != null && dense.getDistinctCount() == rowCount) {
      for (int position = 0; position < rowCount; position++) {
        int rank = dense.getRank(keys[position]);
        level.keys()[rank] = keys[position];
        level.pointers()[rank] = position;
      }
      return level;
    }
    RowSorter.sortRows(keyVector, positions, 0, rowCount);
    for (int i = 0; i < rowCount; i++) {
      level.keys()[i] = keys[positions[i]];
      level.pointers()[i] = positions[i];
    }
    return level;
  }

  /** Returns the next higher level. */
  private Level writeNodes(Level level) {
    int nodeCount = Math.ceilDiv(level.keys().length, PositionIndex.FANOUT);
    Level parent = new Level(new long[nodeCount], new long[nodeCount + 1]);
    parent.pointers()[0] = output.getSize();
    for (int node = 0; node < nodeCount; node++) {
      int start = node * PositionIndex.FANOUT;
      int end = Math.min(level.keys().length, start + PositionIndex.FANOUT);
      int offset = output.getSize();
      output.writeVarLong((long) end - start);
      writePacked(level.keys(), start, end);
      writePacked(level.pointers(), start, end + level.pointers().length - level.keys().length);
      parent.keys()[node] = level.keys()[end - 1];
      parent.pointers()[node + 1] = Chunk.finish(output, offset).getEnd();
    }
    return parent;
  }

  private void writePacked(long[] values, int start, int end) {
    LongBlockCodec.writePacked(Arrays.copyOfRange(values, start, end), end - start, output);
  }
}

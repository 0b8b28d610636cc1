package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The header of a segment file.
 *
 * @param blockStarts the first position of each block, and then the row count
 * @param columns the table's columns, the row id and the version
 * @param summaries the summary by the clustering key, which may have no runs, and those by subkeys
 */
record SegmentHeader(
    long decodedByteCount,
    int orderOrdinal,
    int clusteringOrdinal,
    int[] blockStarts,
    ValueSet rowIdRanges,
    ColumnHeader[] columns,
    List<Inversions> inversions,
    List<KeySummary> summaries,
    List<PositionIndex> positionIndexes) {
  ColumnHeader getColumn(int storedOrdinal) {
    return switch (storedOrdinal) {
      case Segment.ROW_ID_ORDINAL -> columns[columns.length - 2];
      case Segment.VERSION_ORDINAL -> columns[columns.length - 1];
      default ->
          storedOrdinal < columns.length - Segment.HIDDEN_COLUMN_COUNT
              ? columns[storedOrdinal]
              : ColumnHeader.ABSENT;
    };
  }

  void write(ByteWriter output) {
    output.writeVarLong(decodedByteCount);
    output.writeVarLong(orderOrdinal);
    output.writeVarLong(clusteringOrdinal);
    output.writeVarLong(blockStarts.length - 1L);
    Arrays.stream(blockStarts).skip(1).forEach(output::writeVarLong);
    rowIdRanges.write(output);
    output.writeVarLong(columns.length);
    Arrays.stream(columns).forEach(column -> column.write(output));
    output.writeVarLong(inversions.size());
    inversions.forEach(pair -> pair.write(output));
    summaries.getFirst().writeHeader(output);
    inversions.forEach(pair -> pair.writeCopyLocations(output));
    // Empty sections at the end are omitted.
    if (summaries.size() > 1 || !positionIndexes.isEmpty()) {
      output.writeVarLong(summaries.size() - 1L);
    }
    for (KeySummary summary : summaries.subList(1, summaries.size())) {
      output.writeVarLong(summary.subkeyOrdinal());
      summary.writeHeader(output);
    }
    positionIndexes.forEach(index -> index.write(output));
  }

  static SegmentHeader decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    long decodedByteCount = input.readVarLong();
    int orderOrdinal = input.readVarInt();
    int clusteringOrdinal = input.readVarInt();
    int[] blockStarts = new int[input.readLength() + 1];
    Arrays.setAll(blockStarts, block -> block == 0 ? 0 : input.readVarInt());
    ValueSet rowIdRanges = ValueSet.read(input);
    ColumnHeader[] columns = new ColumnHeader[input.readLength()];
    Arrays.setAll(columns, _ -> ColumnHeader.read(input));
    // Each further section is optional. A header of format version 1 has none.
    boolean hasEnded = input.getRemaining() == 0;
    List<Inversions> inversions =
        IntStream.range(0, hasEnded ? 0 : input.readLength())
            .mapToObj(_ -> Inversions.read(input))
            .toList();
    List<KeySummary> summaries = new ArrayList<>(1);
    summaries.add(hasEnded ? KeySummary.NONE : KeySummary.readHeader(input, RowLayout.NONE));
    if (input.getRemaining() > 0) {
      inversions.forEach(pair -> pair.readCopyLocations(input));
    }
    for (int remaining = input.getRemaining() == 0 ? 0 : input.readLength();
        remaining > 0;
        remaining--) {
      summaries.add(KeySummary.readHeader(input, input.readVarInt()));
    }
    List<PositionIndex> positionIndexes = new ArrayList<>(0);
    while (input.getRemaining() > 0) {
      positionIndexes.add(PositionIndex.read(input));
    }
    return new SegmentHeader(
        decodedByteCount,
        orderOrdinal,
        clusteringOrdinal,
        blockStarts,
        rowIdRanges,
        columns,
        inversions,
        summaries,
        positionIndexes);
  }
}

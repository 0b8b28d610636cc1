package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The headers of the format versions 1 to 3, whose parts have a fixed order and no tags. */
final class PositionalHeaders {
  private PositionalHeaders() {}

  static void writeHeader(SegmentHeader header, ByteWriter output) {
    header.layout().write(output);
    output.writeVarLong(header.columns().length);
    Arrays.stream(header.columns()).forEach(column -> column.write(output));
    output.writeVarLong(header.inversions().size());
    header.inversions().forEach(pair -> pair.write(output));
    List<KeySummary> summaries = header.summaries();
    summaries.getFirst().writeHeader(output);
    header.inversions().forEach(pair -> pair.writeCopyLocations(output));
    // Empty parts at the end are omitted.
    if (summaries.size() > 1 || !header.positionIndexes().isEmpty()) {
      output.writeVarLong(summaries.size() - 1L);
    }
    summaries.subList(1, summaries.size()).forEach(summary -> summary.writeSubkeyHeader(output));
    header.positionIndexes().forEach(index -> index.write(output));
  }

  static SegmentHeader readHeader(int formatVersion, ByteReader input) {
    SegmentHeader.Layout layout = SegmentHeader.Layout.read(input);
    ColumnHeader[] columns = new ColumnHeader[input.readLength()];
    Arrays.setAll(columns, _ -> ColumnHeader.read(input));
    // Each further part is optional. A header of format version 1 has none.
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
      summaries.add(KeySummary.readSubkeyHeader(input));
    }
    List<PositionIndex> positionIndexes = new ArrayList<>(0);
    while (input.getRemaining() > 0) {
      positionIndexes.add(PositionIndex.read(input));
    }
    ColumnHeader rowIds = columns[columns.length - Segment.HIDDEN_COLUMN_COUNT];
    // A writer of position indexes omits only those of ascending columns.
    boolean hasConsecutiveRowIds =
        formatVersion == SegmentFormat.INDEXED.getVersion()
            && rowIds.maximum() - rowIds.minimum() == layout.getRowCount() - 1L
            && positionIndexes.stream()
                .noneMatch(index -> index.storedOrdinal() == Segment.ROW_ID_ORDINAL);
    return new SegmentHeader(
        layout, hasConsecutiveRowIds, columns, inversions, summaries, positionIndexes, List.of());
  }
}

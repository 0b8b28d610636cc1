package dev.convoy.storage.segment;

import dev.convoy.storage.segment.HeaderSections.Kind;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The header of a segment file.
 *
 * @param columns the table's columns, the row id and the version
 * @param hasConsecutiveRowIds true only if each row's id is the smallest one plus its position
 * @param summaries the summary by the clustering key, which may have no runs, and those by subkeys
 */
record SegmentHeader(
    Layout layout,
    boolean hasConsecutiveRowIds,
    ColumnHeader[] columns,
    List<Inversions> inversions,
    List<KeySummary> summaries,
    List<PositionIndex> positionIndexes,
    List<WholeKeyIndex> wholeKeyIndexes) {
  /** {@code blockStarts} has the first position of each block, and then the row count. */
  record Layout(
      long decodedByteCount,
      int orderOrdinal,
      int clusteringOrdinal,
      int[] blockStarts,
      ValueSet rowIdRanges) {
    int getRowCount() {
      return blockStarts[blockStarts.length - 1];
    }

    void write(ByteWriter output) {
      output.writeVarLong(decodedByteCount);
      output.writeVarLong(orderOrdinal);
      output.writeVarLong(clusteringOrdinal);
      output.writeVarLong(blockStarts.length - 1L);
      Arrays.stream(blockStarts).skip(1).forEach(output::writeVarLong);
      rowIdRanges.write(output);
    }

    static Layout read(ByteReader input) {
      long decodedByteCount = input.readVarLong();
      int orderOrdinal = input.readVarInt();
      int clusteringOrdinal = input.readVarInt();
      int[] blockStarts = new int[input.readLength() + 1];
      Arrays.setAll(blockStarts, block -> block == 0 ? 0 : input.readVarInt());
      return new Layout(
          decodedByteCount, orderOrdinal, clusteringOrdinal, blockStarts, ValueSet.read(input));
    }
  }

  private record LayoutEntry(Layout layout, boolean hasConsecutiveRowIds) {
    void write(ByteWriter output) {
      layout.write(output);
      output.writeBoolean(hasConsecutiveRowIds);
    }

    static LayoutEntry read(ByteReader input) {
      return new LayoutEntry(Layout.read(input), input.readBoolean());
    }
  }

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

  /** Appends the header and the trailer. */
  void write(SegmentFormat format, ByteWriter output) {
    int offset = output.getSize();
    if (format == SegmentFormat.SECTIONED) {
      writeSections(output);
    } else {
      PositionalHeaders.writeHeader(this, output);
    }
    int length = output.getSize() - offset;
    output.writeInt(
        SegmentFormat.computeHeaderChecksum(
            format.getVersion(), output.getBuffer(), offset, length));
    output.writeInt(length);
    output.writeInt(format.getVersion());
    output.writeInt(Segment.MAGIC);
  }

  private void writeSections(ByteWriter output) {
    HeaderSections.writeSection(
        Kind.LAYOUT,
        List.of(new LayoutEntry(layout, hasConsecutiveRowIds)),
        LayoutEntry::write,
        output);
    HeaderSections.writeSection(Kind.COLUMNS, Arrays.asList(columns), ColumnHeader::write, output);
    HeaderSections.writeSection(Kind.INVERSIONS, inversions, Inversions::writeEntry, output);
    HeaderSections.writeSection(
        Kind.KEY_SUMMARY,
        summaries.subList(0, summaries.getFirst().runCount() == 0 ? 0 : 1),
        KeySummary::writeHeader,
        output);
    HeaderSections.writeSection(
        Kind.SUBKEY_SUMMARIES,
        summaries.subList(1, summaries.size()),
        KeySummary::writeSubkeyHeader,
        output);
    HeaderSections.writeSection(
        Kind.POSITION_INDEXES, positionIndexes, PositionIndex::write, output);
    HeaderSections.writeSection(
        Kind.WHOLE_KEY_INDEXES, wholeKeyIndexes, WholeKeyIndex::write, output);
  }

  static SegmentHeader decode(int formatVersion, byte[] bytes) {
    if (formatVersion < SegmentFormat.SECTIONED.getVersion()) {
      return PositionalHeaders.readHeader(formatVersion, new ByteReader(bytes));
    }
    HeaderSections sections = new HeaderSections(bytes);
    LayoutEntry entry = sections.readEntries(Kind.LAYOUT, LayoutEntry::read).getFirst();
    List<KeySummary> keySummaries =
        sections.readEntries(
            Kind.KEY_SUMMARY, input -> KeySummary.readHeader(input, RowLayout.NONE));
    return new SegmentHeader(
        entry.layout(),
        entry.hasConsecutiveRowIds(),
        sections.readEntries(Kind.COLUMNS, ColumnHeader::read).toArray(ColumnHeader[]::new),
        sections.readEntries(Kind.INVERSIONS, Inversions::readEntry),
        ImmutableLists.concatenate(
            keySummaries.isEmpty() ? List.of(KeySummary.NONE) : keySummaries,
            sections.readEntries(Kind.SUBKEY_SUMMARIES, KeySummary::readSubkeyHeader)),
        sections.readEntries(Kind.POSITION_INDEXES, PositionIndex::read),
        sections.readEntries(Kind.WHOLE_KEY_INDEXES, WholeKeyIndex::read));
  }
}

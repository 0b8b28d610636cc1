package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a segment in which one date or timestamp is not before another, although it is in
 * nearly all rows: deliveries after the promised time, or payments after the due date. A filter for
 * them reads neither column.
 *
 * @param entries pages of ascending values: twice the position, plus one if the two are equal
 */
public record Inversions(int earlierOrdinal, int laterOrdinal, int rowCount, Chunk entries) {
  private static final int MIN_ROWS_PER_INVERSION = 8;
  // The number of pairs is quadratic.
  private static final int MAX_COLUMN_COUNT = 6;
  private static final int MIN_ROW_COUNT = Batch.MAX_ROW_COUNT;

  /** Writes the inversions of those pairs of {@code columns} that have few. */
  static List<Inversions> writeAll(List<FlatVector> columns, RowLayout layout, ByteWriter output) {
    int[] ordinals =
        IntStream.range(0, columns.size())
            .filter(
                ordinal ->
                    layout.rows().length >= MIN_ROW_COUNT
                        && RowLayout.isTemporal(columns.get(ordinal).getType()))
            .limit(MAX_COLUMN_COUNT)
            .toArray();
    List<Inversions> written = new ArrayList<>();
    for (int earlier : ordinals) {
      for (int later : ordinals) {
        long[] entries =
            earlier != later
                    && columns.get(earlier).getType().kind() == columns.get(later).getType().kind()
                ? findEntries(
                    (LongVector) columns.get(earlier),
                    (LongVector) columns.get(later),
                    layout.rows())
                : null;
        if (entries != null) {
          written.add(
              new Inversions(
                  earlier,
                  later,
                  entries.length,
                  entries.length == 0
                      ? Chunk.NONE
                      : new LongBlockCodec().writePages(entries, entries.length, output)));
        }
      }
    }
    return written;
  }

  /** Returns null if there are too many. */
  private static long @Nullable [] findEntries(LongVector earlier, LongVector later, int[] rows) {
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      if (isInverted(earlier, later, row) && ++count > rows.length / MIN_ROWS_PER_INVERSION) {
        return null;
      }
    }
    long[] entries = new long[count];
    for (int position = 0, index = 0; index < count; position++) {
      int row = rows[position];
      if (isInverted(earlier, later, row)) {
        entries[index++] =
            2L * position + (earlier.getValues()[row] == later.getValues()[row] ? 1 : 0);
      }
    }
    return entries;
  }

  private static boolean isInverted(LongVector earlier, LongVector later, int row) {
    return earlier.getValues()[row] >= later.getValues()[row]
        && !earlier.isNull(row)
        && !later.isNull(row);
  }

  void write(ByteWriter output) {
    output.writeVarLong(earlierOrdinal);
    output.writeVarLong(laterOrdinal);
    output.writeVarLong(rowCount);
    entries.write(output);
  }

  static Inversions read(ByteReader input) {
    return new Inversions(
        input.readVarInt(), input.readVarInt(), input.readVarInt(), Chunk.read(input));
  }
}

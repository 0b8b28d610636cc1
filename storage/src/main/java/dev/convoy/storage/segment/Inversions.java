package dev.convoy.storage.segment;

import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a segment in which one date or timestamp is not before another, although it is in
 * nearly all rows: deliveries after the promised time, or payments after the due date. A filter for
 * them reads neither column.
 *
 * @param entries pages of ascending values: twice the position, plus one if the two are equal
 * @param copies by stored ordinal, pages with the values of an integer column in these rows. NULL
 *     is stored as the column's maximum plus one.
 */
public record Inversions(
    int earlierOrdinal, int laterOrdinal, int rowCount, Chunk entries, Map<Integer, Chunk> copies) {
  private static final int MIN_ROWS_PER_INVERSION = 8;
  // The number of pairs is quadratic.
  private static final int MAX_COLUMN_COUNT = 6;
  private static final int MAX_COPY_COUNT = 4;
  private static final int MIN_ROW_COUNT = Batch.MAX_ROW_COUNT;

  /** Writes the inversions of those pairs of {@code columns} that have few. */
  static List<Inversions> writeAll(
      List<FlatVector> columns, List<ColumnHeader> headers, RowLayout layout, ByteWriter output) {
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
                      : new LongBlockCodec().writePages(entries, entries.length, output),
                  writeCopies(
                      columns,
                      headers,
                      Arrays.stream(entries)
                          .mapToInt(entry -> layout.rows()[(int) (entry >>> 1)])
                          .toArray(),
                      output)));
        }
      }
    }
    return written;
  }

  /** Small integers are what the found rows are usually joined and grouped by. */
  private static Map<Integer, Chunk> writeCopies(
      List<FlatVector> columns, List<ColumnHeader> headers, int[] rows, ByteWriter output) {
    Map<Integer, Chunk> copies = new TreeMap<>();
    for (int ordinal = 0;
        rows.length > 0 && ordinal < columns.size() && copies.size() < MAX_COPY_COUNT;
        ordinal++) {
      if (columns.get(ordinal) instanceof LongVector column
          && column.getType().isInteger()
          && column.getType().kind() != TypeKind.BIGINT) {
        long nullCode = headers.get(ordinal).maximum() + 1;
        long[] codes =
            Arrays.stream(rows)
                .mapToLong(row -> column.isNull(row) ? nullCode : column.getValues()[row])
                .toArray();
        copies.put(ordinal, new LongBlockCodec().writePages(codes, codes.length, output));
      }
    }
    return copies;
  }

  /** Returns null if there are too many. No branch depends on a value. */
  private static long @Nullable [] findEntries(LongVector earlier, LongVector later, int[] rows) {
    byte[] flags = new byte[rows.length];
    int count = 0;
    for (int start = 0; start < rows.length; start += Batch.MAX_ROW_COUNT) {
      count +=
          flagInvertedRows(
              earlier, later, start, Math.min(rows.length, start + Batch.MAX_ROW_COUNT), flags);
      if (count > rows.length / MIN_ROWS_PER_INVERSION) {
        return null;
      }
    }
    long[] entries = new long[count];
    for (int position = 0, index = 0; index < count; position++) {
      entries[index] = position;
      index += flags[rows[position]];
    }
    for (int index = 0; index < count; index++) {
      int row = rows[(int) entries[index]];
      entries[index] =
          2 * entries[index] + (earlier.getValues()[row] == later.getValues()[row] ? 1 : 0);
    }
    return entries;
  }

  /** Sets the flags of the inverted rows in {@code [start, end)} to 1, and returns their count. */
  private static int flagInvertedRows(
      LongVector earlier, LongVector later, int start, int end, byte[] flags) {
    long[] earlierValues = earlier.getValues();
    long[] laterValues = later.getValues();
    for (int row = start; row < end; row++) {
      long difference = earlierValues[row] - laterValues[row];
      long overflow = (earlierValues[row] ^ laterValues[row]) & (earlierValues[row] ^ difference);
      flags[row] = (byte) (~(difference ^ overflow) >>> (Long.SIZE - 1));
    }
    for (LongVector column : List.of(earlier, later)) {
      boolean[] nulls = column.getNulls();
      for (int row = start; nulls != null && row < end; row++) {
        flags[row] &= (byte) (nulls[row] ? 0 : 1);
      }
    }
    int count = 0;
    for (int row = start; row < end; row++) {
      count += flags[row];
    }
    return count;
  }

  /** Writes an entry of {@link HeaderSections}. */
  void writeEntry(ByteWriter output) {
    write(output);
    writeCopyLocations(output);
  }

  static Inversions readEntry(ByteReader input) {
    Inversions inversions = read(input);
    inversions.readCopyLocations(input);
    return inversions;
  }

  void write(ByteWriter output) {
    output.writeVarLong(earlierOrdinal);
    output.writeVarLong(laterOrdinal);
    output.writeVarLong(rowCount);
    entries.write(output);
  }

  static Inversions read(ByteReader input) {
    return new Inversions(
        input.readVarInt(),
        input.readVarInt(),
        input.readVarInt(),
        Chunk.read(input),
        new HashMap<>());
  }

  void writeCopyLocations(ByteWriter output) {
    output.writeVarLong(copies.size());
    copies.forEach(
        (ordinal, chunk) -> {
          output.writeVarLong(ordinal);
          chunk.write(output);
        });
  }

  void readCopyLocations(ByteReader input) {
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      copies.put(input.readVarInt(), Chunk.read(input));
    }
  }
}

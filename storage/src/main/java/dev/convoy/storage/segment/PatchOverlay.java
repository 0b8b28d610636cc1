package dev.convoy.storage.segment;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** The patches that one reader sees. */
public record PatchOverlay(PatchLog log, PatchSelection selection) {
  /**
   * Visits the positions at which one of {@code storedOrdinals} may have another value under {@code
   * other}, whose entries are in the log.
   */
  public void forEachChangedPosition(
      PatchSelection other, int[] storedOrdinals, IntConsumer visitor) {
    int end = Math.max(selection.getEnd(), other.getEnd());
    for (int storedOrdinal : storedOrdinals) {
      PatchedColumn column = log.findColumn(storedOrdinal);
      for (int entry = Math.min(selection.prefixLength(), other.prefixLength());
          column != null && entry < end;
          entry++) {
        if (selection.contains(entry) != other.contains(entry) && column.hasValue(entry)) {
          visitor.accept(log.getPosition(entry));
        }
      }
    }
  }

  /** Visits the patches of {@code column} in the positions {@code [start, end)}. */
  void forEachPatch(PatchedColumn column, int start, int end, PatchLog.EntryVisitor visitor) {
    log.forEachEntry(
        start,
        end,
        (position, entry) -> {
          if (selection.contains(entry) && column.hasValue(entry)) {
            visitor.visitEntry(position, entry);
          }
        });
  }

  /**
   * For the ascending positions {@code base + rows[i]}, with {@code i} in {@code [from, to)}, sets
   * {@code entries[i]} to the last patch of {@code column}, or -1.
   */
  void findEntries(PatchedColumn column, int base, int[] rows, int from, int to, int[] entries) {
    Arrays.fill(entries, from, to, -1);
    if (from < to) {
      forEachPatch(
          column,
          base + rows[from],
          base + rows[to - 1] + 1,
          (position, entry) -> {
            int index = Arrays.binarySearch(rows, from, to, position - base);
            if (index >= 0) {
              entries[index] = entry;
            }
          });
    }
  }

  /**
   * Returns {@code stored}, the values of a column at the ascending {@code positions}, with their
   * patches.
   */
  public FlatVector patchValues(int storedOrdinal, int[] positions, FlatVector stored) {
    PatchedColumn column = log.findColumn(storedOrdinal);
    if (column == null) {
      return stored;
    }
    int[] entries = new int[positions.length];
    findEntries(column, 0, positions, 0, positions.length, entries);
    return replaceValues(column, entries, stored);
  }

  /** Returns a copy of {@code stored} in which each row with an entry has its value. */
  static FlatVector replaceValues(PatchedColumn column, int[] entries, Vector stored) {
    FlatVector patched = FlatVector.create(stored.getType());
    for (int row = 0; row < stored.getRowCount(); row++) {
      int entry = entries[row];
      if (entry < 0) {
        // A range keeps the bytes under a NULL, which count toward the size in a merged segment's
        // header.
        int start = row;
        while (row + 1 < stored.getRowCount() && entries[row + 1] < 0) {
          row++;
        }
        patched.appendRange(stored, start, row + 1 - start);
      } else if (column.isNull(entry)) {
        patched.appendNull();
      } else if (patched instanceof TextVector texts) {
        byte[] text = column.getText((int) column.getCode(entry));
        texts.appendBytes(text, 0, text.length);
      } else {
        ((LongVector) patched).appendLong(column.getCode(entry));
      }
    }
    return patched;
  }
}

package dev.convoy.storage.segment;

import com.google.common.primitives.Ints;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies the visible patches of one column to what a {@link ColumnReader} decodes. Not
 * thread-safe.
 */
final class ColumnPatcher {
  private final Segment segment;
  private final PatchOverlay overlay;
  private final PatchedColumn column;
  // The dictionary code of each text of the patches.
  private int @Nullable [] dictionaryCodes;
  private int[] entries = new int[0];

  ColumnPatcher(Segment segment, PatchOverlay overlay, PatchedColumn column) {
    this.segment = segment;
    this.overlay = overlay;
    this.column = column;
  }

  /**
   * Appends the texts that {@code dictionary} lacks. Later patches are then applied as its codes.
   */
  void extendDictionary(TextVector dictionary) {
    int[] codes = new int[column.getTextCount()];
    for (int i = 0; i < codes.length; i++) {
      byte[] text = column.getText(i);
      int[] offsets = dictionary.getOffsets();
      while (codes[i] < dictionary.getRowCount()
          && !Arrays.equals(
              text,
              0,
              text.length,
              dictionary.getBytes(),
              offsets[codes[i]],
              offsets[codes[i] + 1])) {
        codes[i]++;
      }
      if (codes[i] == dictionary.getRowCount()) {
        dictionary.appendBytes(text, 0, text.length);
      }
    }
    dictionaryCodes = codes;
  }

  void patchBlock(int block, LongVector codes) {
    int start = segment.getBlockStart(block);
    overlay.forEachPatch(
        column,
        start,
        start + codes.getRowCount(),
        (position, entry) -> setCode(codes, position - start, entry));
  }

  /** Patches {@code codes[from, to)}, those of the same range of {@code rows} in {@code block}. */
  void patchRows(int block, int[] rows, int from, int to, LongVector codes) {
    entries = Ints.ensureCapacity(entries, to, to);
    overlay.findEntries(column, segment.getBlockStart(block), rows, from, to, entries);
    for (int i = from; i < to; i++) {
      if (entries[i] >= 0) {
        setCode(codes, i, entries[i]);
      }
    }
  }

  private void setCode(LongVector codes, int row, int entry) {
    boolean[] nulls = codes.getNulls();
    if (column.isNull(entry)) {
      codes.setNull(row);
      return;
    }
    if (nulls != null) {
      nulls[row] = false;
    }
    codes.getValues()[row] =
        dictionaryCodes == null
            ? column.getCode(entry)
            : dictionaryCodes[(int) column.getCode(entry)];
  }

  /** Returns {@code stored}, the values of {@code selection}, with their patches. */
  Vector patchValues(RowSelection selection, Vector stored) {
    entries = Ints.ensureCapacity(entries, selection.getRowCount(), 0);
    for (int piece = 0; piece < selection.getPieceCount(); piece++) {
      overlay.findEntries(
          column,
          segment.getBlockStart(selection.getBlock(piece)),
          selection.getRows(),
          selection.getPieceStart(piece),
          selection.getPieceStart(piece + 1),
          entries);
    }
    return PatchOverlay.replaceValues(column, entries, stored);
  }
}

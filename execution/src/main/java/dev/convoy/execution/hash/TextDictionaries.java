package dev.convoy.execution.hash;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Dictionary-encodes text with few distinct values, so that later operators hash and copy indexes.
 */
public final class TextDictionaries {
  // A dictionary may always have the smaller size, and the larger one if its entries repeat.
  private static final int SMALL_ENTRY_COUNT = 256;
  private static final int MAX_ENTRY_COUNT = Batch.MAX_ROW_COUNT;
  private static final int MIN_ROWS_PER_ENTRY = 4;
  private static final int MIN_ROW_COUNT = 256;

  private TextDictionaries() {}

  /** Returns {@code batch}, of any size, with its suitable flat text columns encoded. */
  public static Batch encodeColumns(Batch batch) {
    Vector[] vectors = new Vector[batch.getColumnCount()];
    Arrays.setAll(
        vectors,
        i ->
            batch.getVector(i) instanceof TextVector text && text.getRowCount() >= MIN_ROW_COUNT
                ? encodeText(text)
                : batch.getVector(i));
    return new Batch(batch.getRowCount(), vectors);
  }

  private static Vector encodeText(TextVector text) {
    BatchBuilder entries = new BatchBuilder(List.of(text.getType()));
    WideKeyIndex index = new WideKeyIndex(entries);
    KeyScratch scratch = new KeyScratch();
    TextVector slice = new TextVector(text.getType());
    int[] codes = new int[MIN_ROW_COUNT];
    int[] newRows = new int[MIN_ROW_COUNT];
    int[] indexes = new int[0];
    int maxEntryCount =
        Math.clamp(text.getRowCount() / MIN_ROWS_PER_ENTRY, SMALL_ENTRY_COUNT, MAX_ENTRY_COUNT);
    for (int start = 0; start < text.getRowCount(); start += MIN_ROW_COUNT) {
      int count = Math.min(MIN_ROW_COUNT, text.getRowCount() - start);
      slice.clear();
      slice.appendRange(text, start, count);
      index.insertKeys(new Batch(count, slice), scratch, codes, newRows);
      if (entries.getRowCount() > maxEntryCount) {
        return text;
      }
      indexes = start == 0 ? new int[text.getRowCount()] : indexes;
      System.arraycopy(codes, 0, indexes, start, count);
    }
    return new DictionaryVector(entries.getVector(0), indexes, text.getRowCount());
  }
}

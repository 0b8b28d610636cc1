package dev.convoy.execution.hash;

import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thread's temporary arrays for one table. */
final class KeyScratch {
  private final VectorHasher hasher = new VectorHasher();
  private final List<ValueCodes.Cache> caches = new ArrayList<>();
  private @Nullable KeyRuns runs;
  private long[] words = new long[0];
  private long[] slots = new long[0];
  private long[] tags = new long[0];
  private int[] offsets = new int[0];

  /** Returns the array for the packed keys or hashes of a batch. */
  long[] getWords(int rowCount) {
    if (words.length < rowCount) {
      words = new long[rowCount];
    }
    return words;
  }

  /** Returns the array for the prefetched hash table slots of a batch. */
  long[] getSlots(int rowCount) {
    if (slots.length < rowCount) {
      slots = new long[rowCount];
    }
    return slots;
  }

  KeyRuns getRuns() {
    if (runs == null) {
      runs = new KeyRuns();
    }
    return runs;
  }

  long[] getTags(int rowCount) {
    if (tags.length < rowCount) {
      tags = new long[rowCount];
    }
    return tags;
  }

  /** Returns the array for the rows that their home slot does not resolve. */
  int[] getOffsets(int rowCount) {
    if (offsets.length < rowCount) {
      offsets = new int[rowCount];
    }
    return offsets;
  }

  VectorHasher getHasher() {
    return hasher;
  }

  ValueCodes.Cache getCache(int keyIndex) {
    while (caches.size() <= keyIndex) {
      caches.add(new ValueCodes.Cache());
    }
    return caches.get(keyIndex);
  }
}

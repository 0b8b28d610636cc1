package dev.convoy.storage.segment;

import java.util.BitSet;

/**
 * Some entries of a {@link PatchLog}: the first {@code prefixLength}, and those at the distances
 * {@code laterEntries} after them. Immutable.
 */
public record PatchSelection(int prefixLength, BitSet laterEntries) {
  public static final PatchSelection NONE = new PatchSelection(0, new BitSet());

  public boolean contains(int entry) {
    return entry < prefixLength || laterEntries.get(entry - prefixLength);
  }

  /** Returns the last entry plus 1. */
  public int getEnd() {
    return prefixLength + laterEntries.length();
  }

  public int getSize() {
    return prefixLength + laterEntries.cardinality();
  }
}

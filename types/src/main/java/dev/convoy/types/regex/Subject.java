package dev.convoy.types.regex;

import dev.convoy.types.WorkingMemory;
import dev.convoy.types.regex.RegexTerm.Anchor;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The UTF-8 text {@code bytes[start, end)} that is searched. */
final class Subject {
  private static final long OFFSET_SET_OVERHEAD_BYTES = 80;

  final byte[] bytes;
  final int start;
  final int end;
  private @Nullable Map<Automaton, BitSet> acceptedOffsets;
  private @Nullable WorkingMemory memory;

  Subject(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
  }

  /** Returns the position after the code point at {@code position}. */
  int getNextPosition(int position) {
    return position
        + (bytes[position] >= 0 ? 1 : Integer.numberOfLeadingZeros(~bytes[position] << 24));
  }

  int getPreviousPosition(int position) {
    int previous = position - 1;
    while ((bytes[previous] & 0xC0) == 0x80) {
      previous--;
    }
    return previous;
  }

  /** Decodes the sequence of several bytes at {@code position}. */
  int decodeCodePoint(int position) {
    int next = getNextPosition(position);
    int codePoint = bytes[position] & (0x7F >> (next - position));
    for (int i = position + 1; i < next; i++) {
      codePoint = (codePoint << 6) | (bytes[i] & 0x3F);
    }
    return codePoint;
  }

  boolean isAtAnchor(Anchor anchor, int position) {
    return switch (anchor) {
      case TEXT_START -> position == start;
      case TEXT_END -> position == end;
      case LINE_START -> position == start || bytes[position - 1] == '\n';
      case LINE_END -> position == end || bytes[position] == '\n';
      case WORD_START -> !isWordByte(position - 1) && isWordByte(position);
      case WORD_END -> isWordByte(position - 1) && !isWordByte(position);
      case WORD_BOUNDARY -> isWordByte(position - 1) != isWordByte(position);
      case NO_WORD_BOUNDARY -> isWordByte(position - 1) == isWordByte(position);
    };
  }

  /**
   * Returns the offsets from {@link #start} at which a scan of the whole text accepts. Scans once
   * per automaton.
   */
  BitSet getAcceptedOffsets(Automaton automaton) {
    if (acceptedOffsets == null) {
      acceptedOffsets = new HashMap<>();
    }
    BitSet offsets = acceptedOffsets.get(automaton);
    if (offsets == null) {
      offsets = automaton.findAcceptedOffsets(this, start, end);
      reserveBytes(measureBytes(offsets));
      acceptedOffsets.put(automaton, offsets);
    }
    return offsets;
  }

  /** Adds {@code byteCount}, which may be negative, until {@link #releaseMemory}. Raises 53200. */
  void reserveBytes(long byteCount) {
    if (memory == null) {
      memory = new WorkingMemory();
    }
    memory.addBytes(byteCount);
  }

  /** Call after each search. */
  void releaseMemory() {
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }

  /** Returns the size of {@code offsets} and of a small object that holds it. */
  static long measureBytes(BitSet offsets) {
    return OFFSET_SET_OVERHEAD_BYTES + offsets.size() / Byte.SIZE;
  }

  private boolean isWordByte(int index) {
    int value = index >= start && index < end ? bytes[index] : 0;
    return CodePointSet.isLetter(value) || (value >= '0' && value <= '9') || value == '_';
  }
}

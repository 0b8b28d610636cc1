package dev.convoy.storage.segment;

import dev.convoy.types.HeapShare;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * The segments that have a memory mapping or a decoded header. Past either capacity, the one that
 * was opened first is released; opening it again takes microseconds. Thread-safe.
 */
final class OpenSegments {
  /** A quarter of Linux's default {@code vm.max_map_count}, at which the JVM crashes. */
  static final int PROCESS_CAPACITY = 16_384;

  private static final int DECODED_BYTES_PER_COLUMN = 112;

  /** Decoded headers may take a quarter of the heap that is not reserved. */
  static final OpenSegments PROCESS =
      new OpenSegments(
          PROCESS_CAPACITY, HeapShare.UNRESERVED.getBytes() / 4 / DECODED_BYTES_PER_COLUMN);

  private final int capacity;
  private final long columnCapacity;
  private final LinkedHashSet<Segment> segments = new LinkedHashSet<>();
  private long columnCount;

  OpenSegments(int capacity, long columnCapacity) {
    this.capacity = capacity;
    this.columnCapacity = columnCapacity;
  }

  /** The caller must not hold the monitor of any segment. */
  void add(Segment segment) {
    List<Segment> evicted = new ArrayList<>(0);
    synchronized (this) {
      register(segment);
      while (segments.size() > capacity || columnCount > columnCapacity) {
        evicted.add(segments.getFirst());
        remove(evicted.getLast());
      }
    }
    evicted.removeIf(Segment::tryRelease);
    synchronized (this) {
      evicted.forEach(this::register);
    }
  }

  private void register(Segment segment) {
    if (segments.add(segment)) {
      columnCount += segment.getColumnCount();
    }
  }

  synchronized void remove(Segment segment) {
    if (segments.remove(segment)) {
      columnCount -= segment.getColumnCount();
    }
  }
}

package dev.convoy.storage.segment;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * The segments that have a memory mapping or a decoded header. Past its capacity, the one that was
 * opened first is released; opening it again takes microseconds. Thread-safe.
 */
final class OpenSegments {
  /** A quarter of Linux's default {@code vm.max_map_count}, at which the JVM crashes. */
  static final int PROCESS_CAPACITY = 16_384;

  static final OpenSegments PROCESS = new OpenSegments(PROCESS_CAPACITY);

  private final int capacity;
  private final LinkedHashSet<Segment> segments = new LinkedHashSet<>();

  OpenSegments(int capacity) {
    this.capacity = capacity;
  }

  /** The caller must not hold the monitor of any segment. */
  void add(Segment segment) {
    List<Segment> evicted = new ArrayList<>(0);
    synchronized (this) {
      segments.add(segment);
      while (segments.size() > capacity) {
        evicted.add(segments.removeFirst());
      }
    }
    evicted.removeIf(Segment::tryRelease);
    synchronized (this) {
      segments.addAll(evicted);
    }
  }

  synchronized void remove(Segment segment) {
    segments.remove(segment);
  }
}

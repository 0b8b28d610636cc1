package dev.convoy.storage.segment;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A segment's membership in a {@link KeyBank}. It joins once the tests of its own Bloom filter have
 * cost about as much. Thread-safe.
 */
final class BankedKeys {
  // A bank takes the memory of all its slots, so only a lookup in this many segments creates one.
  private static final int MIN_SEGMENT_COUNT = 32;

  private final KeyBank.Group group;
  private final AtomicLong probeCount = new AtomicLong();
  private volatile KeyBank.@Nullable Slot slot;

  BankedKeys(Path directory, PositionIndex index) {
    group = new KeyBank.Group(directory, index.storedOrdinal(), index.hashBits());
  }

  /**
   * Returns the ascending hashes of {@code keys} that {@code index} of {@code segment} may contain.
   */
  long[] selectHashes(Segment segment, PositionIndex index, SearchKeys keys) {
    if (index.storedOrdinal() != group.storedOrdinal()) {
      return keys.getHashes();
    }
    boolean mayCreateBank = keys.countSegment() >= MIN_SEGMENT_COUNT;
    if (slot == null
        && probeCount.addAndGet(keys.getHashes().length) > segment.getRowCount() / 2
        && keys.mayFillSlot()) {
      joinBank(segment, index, keys, mayCreateBank);
    }
    KeyBank.Slot current = slot;
    return current == null ? keys.getHashes() : keys.selectHashes(current);
  }

  private synchronized void joinBank(
      Segment segment, PositionIndex index, SearchKeys keys, boolean mayCreateBank) {
    probeCount.set(0);
    if (slot == null) {
      slot =
          KeyBank.tryAddFilter(
              group,
              mayCreateBank,
              visitor -> {
                keys.countFilledRows(segment.getRowCount());
                index.getLeaves(segment).forEachKey(segment, visitor);
              });
    }
  }

  /** No lookup in the segment may run, now or later. */
  synchronized void leaveBank() {
    KeyBank.Slot current = slot;
    slot = null;
    if (current != null) {
      current.bank().releaseSlot(current.bit());
    }
  }
}

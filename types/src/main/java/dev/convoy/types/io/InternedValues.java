package dev.convoy.types.io;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The recent values of one {@link Interned} component, in two direct-mapped caches. Thread-safe.
 */
final class InternedValues {
  private static final int SLOT_COUNT = 256;
  private static final int MAX_CACHED_BYTES = 8 << 10;

  private record Entry(Object value, byte[] bytes) {}

  private final Class<?> type;
  private final AtomicReferenceArray<Entry> entriesByIdentity =
      new AtomicReferenceArray<>(SLOT_COUNT);
  private final AtomicReferenceArray<Entry> entriesByContent =
      new AtomicReferenceArray<>(SLOT_COUNT);

  InternedValues(Class<?> type) {
    this.type = type;
  }

  @SuppressWarnings("ReferenceEquality") // A deep comparison would cost as much as the encoding.
  byte[] encodeValue(Object value) {
    int slot = Math.floorMod(System.identityHashCode(value), SLOT_COUNT);
    Entry entry = entriesByIdentity.get(slot);
    if (entry == null || entry.value() != value) {
      entry = new Entry(value, RecordCodec.encode(value));
      storeIfSmall(entriesByIdentity, slot, entry);
    }
    return entry.bytes();
  }

  Object decodeValue(byte[] bytes) {
    int slot = Math.floorMod(Arrays.hashCode(bytes), SLOT_COUNT);
    Entry entry = entriesByContent.get(slot);
    if (entry == null || !Arrays.equals(entry.bytes(), bytes)) {
      entry = new Entry(RecordCodec.decode(bytes, type), bytes);
      storeIfSmall(entriesByContent, slot, entry);
    }
    return entry.value();
  }

  private static void storeIfSmall(AtomicReferenceArray<Entry> entries, int slot, Entry entry) {
    if (entry.bytes().length <= MAX_CACHED_BYTES) {
      entries.set(slot, entry);
    }
  }
}

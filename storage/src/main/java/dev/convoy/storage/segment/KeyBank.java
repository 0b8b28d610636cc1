package dev.convoy.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.convoy.types.vector.VectorHasher;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The Bloom filters of up to 64 hashed {@link PositionIndex position indexes} of similar size, off
 * the heap. Each has one bit of every word, so three memory accesses test a key against all. It is
 * derived from the trees, and not stored. Thread-safe.
 */
public final class KeyBank {
  private static final int PROBE_COUNT = 3;
  // A tree with keys of n bits gets a filter of 2^(n - this) bits: 8 to 16 for each row.
  private static final int UNINDEXED_BITS = 4;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 16;

  // Guards totalBytes and usedBits too.
  private static final ListMultimap<Group, KeyBank> BANKS = ArrayListMultimap.create();
  private static long totalBytes;

  private final Group group;
  private final Arena arena;
  private final MemorySegment words;
  private long usedBits;
  private long writtenBits;
  private volatile long filledCount;

  /** The trees that may share a bank. */
  record Group(Path directory, int storedOrdinal, int hashBits) {
    long getByteCount() {
      return (long) Long.BYTES << (hashBits - UNINDEXED_BITS);
    }
  }

  /** One filter. It was the {@code fillNumber}-th of its bank. */
  record Slot(KeyBank bank, long bit, long fillNumber) {}

  /**
   * For each of some keys, the bits of those filters through {@code fillNumber} that may contain
   * it.
   */
  record Matches(long[] bits, long fillNumber) {}

  @SuppressWarnings("MustBeClosedChecker") // The release of the last slot closes the arena.
  private KeyBank(Group group) {
    this.group = group;
    arena = Arena.ofShared();
    words = arena.allocate(group.getByteCount(), Long.BYTES);
  }

  /**
   * Returns a filter of the keys that {@code keySource} reports, or null if no bank has room. The
   * caller must release it.
   */
  static @Nullable Slot tryAddFilter(
      Group group, boolean mayCreateBank, Consumer<LongConsumer> keySource) {
    KeyBank bank;
    long bit;
    synchronized (BANKS) {
      bank =
          BANKS.get(group).stream()
              .filter(candidate -> candidate.usedBits != -1)
              .findFirst()
              .orElse(null);
      if (bank == null) {
        if (!mayCreateBank || totalBytes + group.getByteCount() > MAX_TOTAL_BYTES) {
          return null;
        }
        bank = new KeyBank(group);
        BANKS.put(group, bank);
        totalBytes += group.getByteCount();
      }
      bit = Long.lowestOneBit(~bank.usedBits);
      bank.usedBits |= bit;
    }
    try {
      return bank.fillSlot(bit, keySource);
    } catch (RuntimeException e) {
      bank.releaseSlot(bit);
      throw e;
    }
  }

  /** Concurrent lookups are right, because the other bits of each word stay. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this method writes it.
  private synchronized Slot fillSlot(long bit, Consumer<LongConsumer> keySource) {
    if ((writtenBits & bit) != 0) {
      for (int index = 0; index < (int) (words.byteSize() / Long.BYTES); index++) {
        words.setAtIndex(JAVA_LONG, index, words.getAtIndex(JAVA_LONG, index) & ~bit);
      }
    }
    writtenBits |= bit;
    keySource.accept(
        key -> {
          long state = VectorHasher.hashLong(key);
          for (int probe = 0; probe < PROBE_COUNT; probe++, state *= MULTIPLIER) {
            words.setAtIndex(
                JAVA_LONG, getIndex(state), words.getAtIndex(JAVA_LONG, getIndex(state)) | bit);
          }
        });
    return new Slot(this, bit, ++filledCount);
  }

  private long getIndex(long state) {
    return state >>> (Long.SIZE - group.hashBits() + UNINDEXED_BITS);
  }

  /** {@code hashes} are those of {@link SearchKeys}. A slot must be in use until this returns. */
  Matches findMatches(long[] hashes) {
    Matches matches = new Matches(new long[hashes.length], filledCount);
    for (int i = 0; i < hashes.length; i++) {
      long state = VectorHasher.hashLong(hashes[i] >> -group.hashBits());
      long bits = -1;
      for (int probe = 0; probe < PROBE_COUNT; probe++, state *= MULTIPLIER) {
        bits &= words.getAtIndex(JAVA_LONG, getIndex(state));
      }
      matches.bits()[i] = bits;
    }
    return matches;
  }

  @VisibleForTesting
  public static long getTotalBytes() {
    synchronized (BANKS) {
      return totalBytes;
    }
  }

  void releaseSlot(long bit) {
    synchronized (BANKS) {
      usedBits &= ~bit;
      if (usedBits == 0) {
        BANKS.remove(group, this);
        totalBytes -= group.getByteCount();
        arena.close();
      }
    }
  }
}

package dev.convoy.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.Jsonb.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link Jsonb} from the tokens of its text, in one buffer and without recursion. It
 * reserves its buffers in the thread's {@link ValueMemory} until it is closed, and polls for
 * cancellation.
 */
public final class JsonbBuilder implements AutoCloseable {
  private static final int CHECKPOINT_BYTES = 1 << 16;
  private static final int SORT_BYTES_PER_SLOT = 24;

  /** An open container, whose slots start at {@code start} in the buffer. */
  private record Container(Kind kind, int start, int firstSlotIndex) {}

  private final Deque<Container> containers = new ArrayDeque<>();
  private final long inputBytes;
  private @Nullable MemoryReservation reservation;
  private byte[] bytes = new byte[64];
  private int size;
  // Where the slots of the open containers end in the buffer. Keys and values alternate.
  private int[] slotEnds = new int[16];
  private int slotCount;
  private long uncheckedBytes;

  /** {@code inputBytes} is the heap that the caller needs meanwhile, which is reserved too. */
  public JsonbBuilder(long inputBytes) {
    this.inputBytes = inputBytes;
    reserveMemory(0);
  }

  public void addKey(String key) {
    appendText(key);
    finishSlot();
  }

  /** See {@link Jsonb#createScalar}. */
  public void addScalar(Kind kind, String text) {
    resizeBuffer(size + 1L);
    bytes[size - 1] = (byte) kind.ordinal();
    appendText(text);
    finishSlot();
  }

  public void startContainer(Kind kind) {
    containers.push(new Container(kind, size, slotCount));
  }

  /** Inserts the header before the slots of the innermost open container. */
  public void finishContainer() {
    Container container = containers.pop();
    if (container.kind() == Kind.OBJECT) {
      sortMembers(container);
    }
    int start = container.start();
    int slotBytes = size - start;
    int count = slotCount - container.firstSlotIndex();
    int width = Jsonb.chooseOffsetWidth(slotBytes, count);
    resizeBuffer((long) size + Jsonb.getHeaderBytes(width, count));
    System.arraycopy(bytes, start, bytes, size - slotBytes, slotBytes);
    Jsonb.writeHeaderStart(bytes, start, container.kind(), width, count);
    for (int index = 0; index < count; index++) {
      Jsonb.writeSlotEnd(
          bytes, start, width, index, slotEnds[container.firstSlotIndex() + index] - start);
    }
    slotCount = container.firstSlotIndex();
    finishSlot();
    recordWork(slotBytes);
  }

  public boolean hasOpenContainer() {
    return !containers.isEmpty();
  }

  public Jsonb build() {
    reserveMemory(size);
    return new Jsonb(Arrays.copyOf(bytes, size));
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
    }
  }

  /** Puts the keys first and in order, and keeps only the last member with each. */
  private void sortMembers(Container object) {
    int firstIndex = object.firstSlotIndex();
    int count = slotCount - firstIndex;
    reserveMemory(size - object.start() + (long) SORT_BYTES_PER_SLOT * count);
    byte[] unsorted = Arrays.copyOfRange(bytes, object.start(), size);
    int[] offsets = new int[count + 1];
    Arrays.setAll(
        offsets, index -> index == 0 ? 0 : slotEnds[firstIndex + index - 1] - object.start());
    Comparator<Integer> keyOrder =
        (left, right) -> {
          recordWork(1);
          return Jsonb.compareKeys(
              unsorted, offsets[left], offsets[left + 1], offsets[right], offsets[right + 1]);
        };
    List<Integer> keyIndexes = new ArrayList<>(count / 2);
    for (int index = 0; index < count; index += 2) {
      keyIndexes.add(index);
    }
    keyIndexes.sort(keyOrder);
    int[] lastKeyIndexes = new int[keyIndexes.size()];
    int memberCount = 0;
    for (int rank = 0; rank < keyIndexes.size(); rank++) {
      if (rank + 1 == keyIndexes.size()
          || keyOrder.compare(keyIndexes.get(rank), keyIndexes.get(rank + 1)) != 0) {
        lastKeyIndexes[memberCount++] = keyIndexes.get(rank);
      }
    }
    size = object.start();
    slotCount = firstIndex;
    for (int slot = 0; slot < 2 * memberCount; slot++) {
      int index = lastKeyIndexes[slot % memberCount] + slot / memberCount;
      appendBytes(unsorted, offsets[index], offsets[index + 1] - offsets[index]);
      finishSlot();
    }
  }

  private void appendText(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    appendBytes(encoded, 0, encoded.length);
  }

  private void appendBytes(byte[] source, int offset, int length) {
    resizeBuffer((long) size + length);
    System.arraycopy(source, offset, bytes, size - length, length);
    recordWork(length + 1L);
  }

  private void resizeBuffer(long newSize) {
    if (newSize > bytes.length) {
      if (!containers.isEmpty()) {
        // A short number can expand to 131 kB, so the limit cannot wait for the container's end.
        Jsonb.checkSlotBytes(newSize - containers.getLast().start());
      }
      int capacity = Math.toIntExact(Math.max(newSize + Long.BYTES, 3L * bytes.length / 2));
      reserveMemory(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    size = (int) newSize;
  }

  private void finishSlot() {
    if (slotCount == slotEnds.length) {
      int capacity = slotCount + slotCount / 2;
      reserveMemory((long) Integer.BYTES * capacity);
      slotEnds = Arrays.copyOf(slotEnds, capacity);
    }
    slotEnds[slotCount++] = size;
  }

  /** Raises 53200 unless the budget has room for the buffers and {@code addedBytes}. */
  private void reserveMemory(long addedBytes) {
    long byteCount =
        inputBytes + bytes.length + (long) Integer.BYTES * slotEnds.length + addedBytes;
    if (byteCount >= ValueMemory.MIN_RESERVED_BYTES && ValueMemory.hasBudget()) {
      reservation = reservation == null ? ValueMemory.createReservation() : reservation;
      reservation.resize(byteCount);
    }
  }

  private void recordWork(long byteCount) {
    uncheckedBytes += byteCount;
    if (uncheckedBytes >= CHECKPOINT_BYTES) {
      uncheckedBytes = 0;
      Cancellation.checkCancellation();
    }
  }
}

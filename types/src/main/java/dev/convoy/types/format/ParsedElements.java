package dev.convoy.types.format;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.WorkingMemory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the elements of an array, and reserves their memory until it is closed. Two bytes of
 * input can be an element, and a short numeric can expand to 54 kB.
 */
public final class ParsedElements implements AutoCloseable {
  private static final int ELEMENTS_PER_CHECKPOINT = 4096;
  private static final int MIN_WIDE_NUMERIC_BYTES = 64;

  private final List<@Nullable Object> elements = new ArrayList<>();
  private final WorkingMemory memory = new WorkingMemory();
  private long wideNumericBytes;

  ParsedElements() {}

  /** As {@link Stream#toList}. Raises a cancellation, or 53200. */
  public static List<@Nullable Object> collectElements(Stream<?> values) {
    try (ParsedElements elements = new ParsedElements()) {
      values.forEachOrdered(elements::add);
      return elements.toList();
    }
  }

  /** Raises a cancellation, or 53200 if the elements exceed the {@link ValueMemory}. */
  void add(@Nullable Object element) {
    memory.addBytes(BoxedValues.estimateBytes(element));
    elements.add(element);
    int byteCount =
        element instanceof BigDecimal number ? number.unscaledValue().bitLength() / Byte.SIZE : 0;
    boolean isWide = byteCount >= MIN_WIDE_NUMERIC_BYTES;
    if (isWide || elements.size() % ELEMENTS_PER_CHECKPOINT == 0) {
      Cancellation.checkCancellation();
    }
    wideNumericBytes += isWide ? byteCount : 0;
    // Without a budget, numerics have a lower limit, since a small input suffices to reach it.
    if (isWide && wideNumericBytes >= ValueMemory.MIN_RESERVED_BYTES && !ValueMemory.hasBudget()) {
      try (MemoryReservation reservation = ValueMemory.createReservation()) {
        reservation.resize(wideNumericBytes);
      }
    }
  }

  List<@Nullable Object> toList() {
    return elements;
  }

  @Override
  public void close() {
    memory.close();
  }
}

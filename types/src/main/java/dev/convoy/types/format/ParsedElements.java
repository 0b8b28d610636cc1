package dev.convoy.types.format;

import dev.convoy.types.Cancellation;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.ValueMemory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the elements of an array's input, in which a short numeric can expand to 54 kB. */
final class ParsedElements {
  private static final int ELEMENTS_PER_CHECKPOINT = 4096;
  private static final int MIN_WIDE_NUMERIC_BYTES = 64;

  private final List<@Nullable Object> elements = new ArrayList<>();
  private long wideNumericBytes;

  /** Raises a cancellation, or 53200 if the numerics exceed the {@link ValueMemory}. */
  void add(@Nullable Object element) {
    elements.add(element);
    int byteCount =
        element instanceof BigDecimal number ? number.unscaledValue().bitLength() / Byte.SIZE : 0;
    boolean isWide = byteCount >= MIN_WIDE_NUMERIC_BYTES;
    if (isWide || elements.size() % ELEMENTS_PER_CHECKPOINT == 0) {
      Cancellation.checkCancellation();
    }
    wideNumericBytes += isWide ? byteCount : 0;
    if (isWide && wideNumericBytes >= ValueMemory.MIN_RESERVED_BYTES) {
      try (MemoryReservation reservation = ValueMemory.createReservation()) {
        reservation.resize(wideNumericBytes);
      }
    }
  }

  List<@Nullable Object> toList() {
    return elements;
  }
}

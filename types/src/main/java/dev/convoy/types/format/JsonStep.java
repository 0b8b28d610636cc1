package dev.convoy.types.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.convoy.types.Jsonb;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One step of a path into a document: a key for an object, an index for an array, or both. */
public final class JsonStep {
  public static final long NO_INDEX = Long.MAX_VALUE;

  private final byte @Nullable [] key;
  private final long index;

  private JsonStep(@Nullable String key, long index) {
    this.key = key == null ? null : key.getBytes(UTF_8);
    this.index = index;
  }

  public static JsonStep ofKey(String key) {
    return new JsonStep(key, NO_INDEX);
  }

  public static JsonStep ofIndex(long index) {
    return new JsonStep(null, index);
  }

  /** Returns the steps for a text array. A NULL element matches nothing. */
  public static List<JsonStep> parsePath(List<?> path) {
    return path.stream()
        .map(
            step ->
                step instanceof String text
                    ? new JsonStep(text, parseIndex(text))
                    : ofIndex(NO_INDEX))
        .toList();
  }

  /** Returns the integer in {@code text}, or {@link #NO_INDEX}. */
  public static long parseIndex(String text) {
    String digits = text.stripLeading();
    Integer index =
        Ints.tryParse(
            digits.startsWith("+") && !digits.startsWith("+-") ? digits.substring(1) : digits);
    return index == null ? NO_INDEX : index;
  }

  /** See {@link Jsonb#findMemberRange}. */
  public long findRange(byte[] bytes, int start, int end) {
    // For the operators with an integer operand, a scalar is an array of one element.
    if (key == null && (index == 0 || index == -1) && Jsonb.readKind(bytes, start).isScalar()) {
      return ((long) start << 32) | end;
    }
    return key != null && Jsonb.readKind(bytes, start) == Jsonb.Kind.OBJECT
        ? Jsonb.findMemberRange(bytes, start, key)
        : Jsonb.findElementRange(bytes, start, index);
  }

  /** Returns the text of the matching child of {@code json}; the last one for a duplicate key. */
  public @Nullable String findChild(String json) {
    if (JsonText.getKind(json) == Jsonb.Kind.ARRAY) {
      long position = index < 0 ? index + JsonText.countChildren(json) : index;
      AtomicInteger nextPosition = new AtomicInteger();
      return findLastChild(json, _ -> nextPosition.getAndIncrement() == position);
    }
    String name = key == null ? null : new String(key, UTF_8);
    return findLastChild(json, child -> Objects.equals(child.key(), name));
  }

  private static @Nullable String findLastChild(String json, Predicate<JsonText.Child> isMatch) {
    AtomicReference<@Nullable String> lastMatch = new AtomicReference<>();
    JsonText.visitChildren(
        json,
        child -> {
          if (isMatch.test(child)) {
            lastMatch.set(child.json());
          }
        });
    return lastMatch.get();
  }
}

package dev.convoy.server.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import dev.convoy.types.SqlException;
import dev.convoy.types.format.ValueParser;
import dev.convoy.types.vector.FlatVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A row or key of the source, with its values as text. Tuples are equal if those texts are. */
final class Tuple {
  /** Stands for an out-of-line value that an update has neither changed nor sent. */
  private static final byte[] UNCHANGED = new byte[0];

  private final byte[] @Nullable [] values;

  private Tuple(byte[] @Nullable [] values) {
    this.values = values;
  }

  /** Decodes the TupleData of pgoutput. Returns null if its texts exceed {@code maxByteCount}. */
  static @Nullable Tuple readFrom(ByteBuffer input, long maxByteCount) {
    long byteCount = 0;
    byte[] @Nullable [] values = new byte[input.getShort()][];
    for (int index = 0; index < values.length; index++) {
      byte kind = input.get();
      if (kind == 't') {
        int length = input.getInt();
        byteCount += length;
        if (byteCount > maxByteCount) {
          return null;
        }
        byte[] value = new byte[length];
        input.get(value);
        values[index] = value;
      } else if (kind == 'u') {
        values[index] = UNCHANGED;
      } else if (kind != 'n') {
        throw SqlException.createUnsupported("the pgoutput value kind " + (char) kind);
      }
    }
    return new Tuple(values);
  }

  @SuppressWarnings("ReferenceEquality") // An empty text is another array.
  boolean isUnchanged(int index) {
    return values[index] == UNCHANGED;
  }

  boolean isNull(int index) {
    return values[index] == null;
  }

  /** Returns null for NULL, and for a value that was not sent. */
  @Nullable String getText(int index) {
    byte[] value = values[index];
    return value == null || isUnchanged(index) ? null : new String(value, UTF_8);
  }

  boolean isComplete() {
    for (int index = 0; index < values.length; index++) {
      if (isUnchanged(index)) {
        return false;
      }
    }
    return true;
  }

  /** Takes the unchanged values from an earlier version of the row. */
  void fillUnchanged(Tuple earlier) {
    for (int index = 0; index < values.length; index++) {
      if (isUnchanged(index)) {
        values[index] = earlier.values[index];
      }
    }
  }

  /** As {@link #fillUnchanged(Tuple)}, for the values at {@code indexes}, which {@code key} has. */
  void fillUnchanged(int[] indexes, Tuple key) {
    for (int index = 0; index < indexes.length; index++) {
      if (isUnchanged(indexes[index])) {
        values[indexes[index]] = key.values[index];
      }
    }
  }

  /** A negative index selects NULL. */
  Tuple selectValues(int[] indexes) {
    byte[] @Nullable [] selected = new byte[indexes.length][];
    for (int index = 0; index < indexes.length; index++) {
      selected[index] = indexes[index] < 0 ? null : values[indexes[index]];
    }
    return new Tuple(selected);
  }

  void appendValue(int index, ValueParser parser, FlatVector target) {
    byte[] value = values[index];
    if (value == null) {
      target.appendNull();
    } else {
      Preconditions.checkState(!isUnchanged(index), "the value at index %s was not sent", index);
      parser.parseValue(value, 0, value.length, target);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Tuple tuple && Arrays.deepEquals(values, tuple.values);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(values);
  }
}

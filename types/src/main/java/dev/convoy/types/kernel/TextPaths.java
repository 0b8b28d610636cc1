package dev.convoy.types.kernel;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ValueWriter;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Fast paths on UTF-8 bytes. */
public final class TextPaths {
  /** Maps {@code bytes[start, end)} to a stored long. */
  public interface TextFunction {
    long apply(byte[] bytes, int start, int end);
  }

  /** Writes the result for {@code bytes[start, end)}. */
  public interface TextWriter {
    void writeText(byte[] bytes, int start, int end, ByteWriter output);
  }

  private static final int CHECKPOINT_BYTES = 8192;

  static final long LOW_BITS = 0x0101010101010101L;
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private TextPaths() {}

  /** Applies {@code function} to the first argument. */
  public static FastPath createMapping(TextFunction function) {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      TextVector text = (TextVector) operand.flatten(arguments[0]);
      int[] offsets = text.getOffsets();
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        values[row] = function.apply(text.getBytes(), offsets[row], offsets[row + 1]);
      }
      return true;
    };
  }

  /** As {@link #createMapping}, for a function that may take more than linear time. */
  public static FastPath createCancellableMapping(TextFunction function) {
    int[] uncheckedByteCount = {0};
    return createMapping(
        (bytes, start, end) -> {
          uncheckedByteCount[0] += end - start;
          if (uncheckedByteCount[0] > CHECKPOINT_BYTES) {
            uncheckedByteCount[0] = 0;
            Cancellation.checkCancellation();
          }
          return function.apply(bytes, start, end);
        });
  }

  /**
   * Returns at most {@code length} code points of the first argument, after skipping {@code
   * skipCount}.
   */
  public static FastPath createSubstring(long skipCount, long length) {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      TextVector source = (TextVector) operand.flatten(arguments[0]);
      byte[] bytes = source.getBytes();
      int[] offsets = source.getOffsets();
      int rowCount = result.getRowCount();
      byte[] target = ((TextVector) result).reserveBytes(offsets[rowCount]);
      int[] targetOffsets = ((TextVector) result).getOffsets();
      for (int row = 0; row < rowCount; row++) {
        int start = skipCodePoints(bytes, offsets[row], offsets[row + 1], skipCount);
        int end = skipCodePoints(bytes, start, offsets[row + 1], length);
        System.arraycopy(bytes, start, target, targetOffsets[row], end - start);
        targetOffsets[row + 1] = targetOffsets[row] + end - start;
      }
      return true;
    };
  }

  /**
   * Returns as many leading code points of the first argument as the second says. Declines a
   * negative count.
   */
  public static FastPath createVariablePrefix() {
    FlatOperand textOperand = new FlatOperand();
    FlatOperand lengthOperand = new FlatOperand();
    return (arguments, result) -> {
      TextVector source = (TextVector) textOperand.flatten(arguments[0]);
      long[] lengths = lengthOperand.getLongs(arguments[1]);
      int[] starts = source.getOffsets();
      byte[] target = ((TextVector) result).reserveBytes(starts[result.getRowCount()]);
      int[] targetOffsets = ((TextVector) result).getOffsets();
      for (int row = 0; row < result.getRowCount(); row++) {
        if (lengths[row] < 0) {
          return false;
        }
        int byteCount =
            skipCodePoints(source.getBytes(), starts[row], starts[row + 1], lengths[row])
                - starts[row];
        System.arraycopy(source.getBytes(), starts[row], target, targetOffsets[row], byteCount);
        targetOffsets[row + 1] = targetOffsets[row] + byteCount;
      }
      return true;
    };
  }

  /** Changes the case of the 26 ASCII letters that start at {@code sourceBase}. */
  public static FastPath createCaseShift(char sourceBase) {
    return (arguments, result) -> {
      TextVector text = (TextVector) result;
      text.clear();
      text.appendAll(arguments[0]);
      int byteCount = text.getOffsets()[text.getRowCount()];
      byte[] bytes = text.reserveBytes(byteCount + Long.BYTES);
      for (int i = 0; i < byteCount; i += Long.BYTES) {
        long word = (long) LONGS.get(bytes, i);
        // The high bit of a byte of the first sum is set from sourceBase on, and of the second past
        // the last letter.
        long sum = (word & (0x7F * LOW_BITS)) + (0x80 - sourceBase) * LOW_BITS;
        long letters = sum & ~(sum - 26 * LOW_BITS) & ~word & (LOW_BITS << 7);
        LONGS.set(bytes, i, word ^ (letters >>> 2));
      }
      return true;
    };
  }

  /**
   * As {@link #createCaseShift}, and applies {@code mapping} to each code point outside ASCII.
   * Declines if that changes the length of one in UTF-8.
   */
  public static FastPath createCaseMapping(char sourceBase, IntUnaryOperator mapping) {
    FastPath asciiShift = createCaseShift(sourceBase);
    return (arguments, result) -> {
      if (!asciiShift.tryApply(arguments, result)) {
        return false;
      }
      TextVector text = (TextVector) result;
      byte[] bytes = text.getBytes();
      int byteCount = text.getOffsets()[text.getRowCount()];
      for (int index = 0; index < byteCount; ) {
        // The shift has reserved a word beyond the text.
        long highBits = (long) LONGS.get(bytes, index) & (LOW_BITS << 7);
        index += Long.numberOfTrailingZeros(highBits) / Byte.SIZE;
        if (highBits != 0 && index < byteCount) {
          int length = Integer.numberOfLeadingZeros(~bytes[index] << 24);
          if (length < 2
              || index + length > byteCount
              || !tryMapCodePoint(bytes, index, length, mapping)) {
            return false;
          }
          index += length;
        }
      }
      return true;
    };
  }

  /** Maps the code point of {@code length} bytes in place, unless the result has another length. */
  private static boolean tryMapCodePoint(
      byte[] bytes, int start, int length, IntUnaryOperator mapping) {
    int codePoint = bytes[start] & (0x7F >> length);
    for (int index = start + 1; index < start + length; index++) {
      codePoint = codePoint << 6 | (bytes[index] & 0x3F);
    }
    int mapped = mapping.applyAsInt(codePoint);
    if (length != (mapped < 0x80 ? 1 : mapped < 0x800 ? 2 : mapped < 0x10000 ? 3 : 4)) {
      return false;
    }
    for (int index = start + length - 1; index > start; index--) {
      bytes[index] = (byte) (0x80 | (mapped & 0x3F));
      mapped >>= 6;
    }
    bytes[start] = (byte) (0xFF00 >> length | mapped);
    return true;
  }

  /** Applies {@code path} to the first argument in lower case. */
  public static FastPath ignoreCase(FastPath path) {
    FastPath lowering = createCaseShift('A');
    TextVector[] lowered = {new TextVector(SqlType.TEXT)};
    return (arguments, result) ->
        lowering.tryApply(arguments, lowered[0]) && path.tryApply(lowered, result);
  }

  public static FastPath createConcatenation() {
    FlatOperand leftOperand = new FlatOperand();
    FlatOperand rightOperand = new FlatOperand();
    return (arguments, result) -> {
      TextVector left = (TextVector) leftOperand.flatten(arguments[0]);
      TextVector right = (TextVector) rightOperand.flatten(arguments[1]);
      int[] leftOffsets = left.getOffsets();
      int[] rightOffsets = right.getOffsets();
      int rowCount = result.getRowCount();
      byte[] bytes =
          ((TextVector) result)
              .reserveBytes(Math.addExact(leftOffsets[rowCount], rightOffsets[rowCount]));
      int[] offsets = ((TextVector) result).getOffsets();
      for (int row = 0; row < rowCount; row++) {
        System.arraycopy(
            left.getBytes(),
            leftOffsets[row],
            bytes,
            offsets[row],
            leftOffsets[row + 1] - leftOffsets[row]);
        System.arraycopy(
            right.getBytes(),
            rightOffsets[row],
            bytes,
            leftOffsets[row + 1] + rightOffsets[row],
            rightOffsets[row + 1] - rightOffsets[row]);
        offsets[row + 1] = leftOffsets[row + 1] + rightOffsets[row + 1];
      }
      return true;
    };
  }

  /** Applies {@code writer}, whose results are not longer than its input, to the first argument. */
  private static FastPath createEditing(TextWriter writer) {
    return createFormatting(
        List.of(
            (vector, row, output) -> {
              TextVector text = (TextVector) vector;
              writer.writeText(
                  text.getBytes(), text.getOffsets()[row], text.getOffsets()[row + 1], output);
            }),
        true);
  }

  /**
   * Concatenates the output of one writer for each non-NULL argument. Unless {@code isStrict}, no
   * result is NULL.
   */
  public static FastPath createFormatting(List<ValueWriter> writers, boolean isStrict) {
    FlatOperand[] operands =
        writers.stream().map(_ -> new FlatOperand()).toArray(FlatOperand[]::new);
    FlatVector[] vectors = new FlatVector[operands.length];
    ByteWriter text = new ByteWriter();
    return (arguments, result) -> {
      Arrays.setAll(vectors, i -> operands[i].flatten(arguments[i]));
      if (!isStrict) {
        result.reset(result.getRowCount());
      }
      int[] offsets = ((TextVector) result).getOffsets();
      text.clear();
      for (int row = 0; row < result.getRowCount(); row++) {
        for (int i = 0; i < vectors.length; i++) {
          if (!vectors[i].isNull(row) && !result.isNull(row)) {
            writers.get(i).writeValue(vectors[i], row, text);
          }
        }
        if (text.getSize() > BatchSizes.TARGET_BYTES) {
          return false;
        }
        offsets[row + 1] = text.getSize();
      }
      System.arraycopy(
          text.getBuffer(),
          0,
          ((TextVector) result).reserveBytes(text.getSize()),
          0,
          text.getSize());
      return true;
    };
  }

  /** Returns the last {@code length} code points of the first argument. */
  public static FastPath createSuffix(long length) {
    return createEditing(
        (bytes, start, end, output) -> {
          int first = end;
          for (long count = 0; count < length && first > start; ) {
            count += isContinuation(bytes[--first]) ? 0 : 1;
          }
          output.writeBytes(bytes, first, end - first);
        });
  }

  /**
   * Returns the part at the positive {@code position} of the first argument. {@code separator} is
   * not empty.
   */
  public static FastPath createSplitting(byte[] separator, long position) {
    return createEditing(
        (bytes, start, end, output) -> {
          int first = start;
          for (long part = 1; part < position && first < end; part++) {
            first = Math.min(end, findBytes(bytes, first, end, separator) + separator.length);
          }
          output.writeBytes(bytes, first, findBytes(bytes, first, end, separator) - first);
        });
  }

  /**
   * Returns the position, from 1, of the non-empty {@code target} in the first argument; 0 if it is
   * absent.
   */
  public static FastPath createSearch(byte[] target) {
    return createMapping(
        (bytes, start, end) -> {
          int index = findBytes(bytes, start, end, target);
          return index == end ? 0 : countCodePoints(bytes, start, index) + 1;
        });
  }

  public static FastPath createPrefixTest(byte[] prefix) {
    return createMapping(
        (bytes, start, end) ->
            Arrays.equals(
                    bytes, start, Math.min(end, start + prefix.length), prefix, 0, prefix.length)
                ? 1
                : 0);
  }

  /** Returns the first index of {@code target} in {@code bytes[start, end)}, else {@code end}. */
  private static int findBytes(byte[] bytes, int start, int end, byte[] target) {
    for (int index = start; index <= end - target.length; index++) {
      if (bytes[index] == target[0]
          && Arrays.equals(bytes, index, index + target.length, target, 0, target.length)) {
        return index;
      }
    }
    return end;
  }

  public static long countCodePoints(byte[] bytes, int start, int end) {
    int count = 0;
    for (int i = start; i < end; i++) {
      count += isContinuation(bytes[i]) ? 0 : 1;
    }
    return count;
  }

  static int skipCodePoints(byte[] bytes, int start, int end, long count) {
    int index = start;
    for (long i = 0; i < count && index < end; i++) {
      do {
        index++;
      } while (index < end && isContinuation(bytes[index]));
    }
    return index;
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }
}

package dev.convoy.types.kernel;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;

/** Fast paths on UTF-8 bytes. */
public final class TextPaths {
  /** Maps {@code bytes[start, end)} to a stored long. */
  public interface TextFunction {
    long apply(byte[] bytes, int start, int end);
  }

  private static final int CHECKPOINT_BYTES = 8192;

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

  /** Moves the ASCII letters that start at {@code sourceBase} to {@code targetBase}. */
  public static FastPath createCaseShift(char sourceBase, char targetBase) {
    return (arguments, result) -> {
      TextVector text = (TextVector) result;
      text.clear();
      text.appendAll(arguments[0]);
      byte[] bytes = text.getBytes();
      for (int i = 0, end = text.getOffsets()[text.getRowCount()]; i < end; i++) {
        int letter = bytes[i] - sourceBase;
        bytes[i] =
            (byte) (bytes[i] + ((targetBase - sourceBase) & ~((letter | (25 - letter)) >> 31)));
      }
      return true;
    };
  }

  /** Applies {@code path} to the first argument in lower case. */
  public static FastPath ignoreCase(FastPath path) {
    FastPath lowering = createCaseShift('A', 'a');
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

package dev.convoy.types.kernel;

import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;

/** Fast paths on UTF-8 bytes. */
public final class TextPaths {
  /** Maps {@code bytes[start, end)} to a stored long. */
  public interface TextFunction {
    long apply(byte[] bytes, int start, int end);
  }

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

package dev.convoy.types.kernel;

import static dev.convoy.types.kernel.TextPaths.LONGS;
import static dev.convoy.types.kernel.TextPaths.LOW_BITS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.ValueMemory;
import java.util.stream.IntStream;

/** A LIKE pattern with backslash as its escape character, matched on UTF-8 bytes. */
public final class LikePattern {
  /** The heap that the compilation needs for each byte of a pattern. */
  public static final int HEAP_BYTES_PER_BYTE = 12;

  private static final int ANY_CHARACTER = 256;
  private static final int ANY_SEQUENCE = 257;

  /** A trailing escape character, which is an error only if matching reaches it. */
  private static final int DANGLING_ESCAPE = 258;

  private static final int CHECKPOINT_BYTES = 1 << 18;

  private final int[] tokens;
  private long repeatedByteCount;

  /** The count of literal bytes from each token on. */
  private final int[] literalLengths;

  public LikePattern(String pattern) {
    byte[] bytes = pattern.getBytes(UTF_8);
    ValueMemory.checkAllocation((long) HEAP_BYTES_PER_BYTE * bytes.length);
    IntStream.Builder builder = IntStream.builder();
    for (int i = 0; i < bytes.length; i++) {
      builder.add(
          switch (bytes[i]) {
            case '%' -> ANY_SEQUENCE;
            case '_' -> ANY_CHARACTER;
            case '\\' -> ++i < bytes.length ? bytes[i] : DANGLING_ESCAPE;
            default -> bytes[i];
          });
    }
    tokens = builder.build().toArray();
    literalLengths = new int[tokens.length + 1];
    for (int i = tokens.length - 1; i >= 0; i--) {
      literalLengths[i] = tokens[i] < ANY_CHARACTER ? literalLengths[i + 1] + 1 : 0;
    }
  }

  public boolean canFail() {
    return tokens.length > 0 && tokens[tokens.length - 1] == DANGLING_ESCAPE;
  }

  public boolean matches(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return matches(bytes, 0, bytes.length);
  }

  /**
   * On a mismatch only the latest {@code %} grows, which suffices and bounds the time by the
   * product of the lengths.
   */
  public boolean matches(byte[] bytes, int start, int end) {
    int tokenIndex = 0;
    int index = start;
    int retryTokenIndex = -1;
    int retryIndex = start;
    while (index < end) {
      int token = tokenIndex < tokens.length ? tokens[tokenIndex] : Integer.MAX_VALUE;
      tokenIndex++;
      if (token == bytes[index]) {
        index++;
      } else if (token == ANY_CHARACTER) {
        index = TextPaths.skipCodePoints(bytes, index, end, 1);
      } else if (token == ANY_SEQUENCE) {
        if (tokenIndex == tokens.length) {
          return true;
        }
        retryTokenIndex = tokenIndex;
        retryIndex = findCandidate(tokenIndex, bytes, index, end);
        index = retryIndex;
      } else if (token == DANGLING_ESCAPE) {
        throw new SqlException(
            SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
      } else if (retryTokenIndex < 0) {
        return false;
      } else {
        repeatedByteCount += index - retryIndex;
        if (repeatedByteCount > CHECKPOINT_BYTES) {
          repeatedByteCount = 0;
          Cancellation.checkCancellation();
        }
        tokenIndex = retryTokenIndex;
        retryIndex =
            findCandidate(
                tokenIndex, bytes, TextPaths.skipCodePoints(bytes, retryIndex, end, 1), end);
        index = retryIndex;
      }
    }
    while (tokenIndex < tokens.length && tokens[tokenIndex] == ANY_SEQUENCE) {
      tokenIndex++;
    }
    return tokenIndex == tokens.length;
  }

  /**
   * Skips positions at which the literal that starts at {@code tokenIndex} cannot begin, testing
   * its first and last byte at eight positions at a time.
   */
  private int findCandidate(int tokenIndex, byte[] bytes, int start, int end) {
    int lastOffset = literalLengths[tokenIndex] - 1;
    if (lastOffset < 0) {
      return start;
    }
    long first = (tokens[tokenIndex] & 0xFF) * LOW_BITS;
    long last = (tokens[tokenIndex + lastOffset] & 0xFF) * LOW_BITS;
    int index = start;
    for (;
        index + lastOffset < end && index + lastOffset + Long.BYTES <= bytes.length;
        index += Long.BYTES) {
      long differences =
          ((long) LONGS.get(bytes, index) ^ first)
              | ((long) LONGS.get(bytes, index + lastOffset) ^ last);
      // The lowest set bit is in the first zero byte.
      long zeroBytes = (differences - LOW_BITS) & ~differences & (LOW_BITS << 7);
      if (zeroBytes != 0) {
        return Math.min(end, index + (Long.numberOfTrailingZeros(zeroBytes) >>> 3));
      }
    }
    return index + lastOffset >= end ? end : index;
  }
}

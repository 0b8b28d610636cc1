package dev.convoy.types.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.stream.IntStream;

/** A LIKE pattern with backslash as its escape character, matched on UTF-8 bytes. */
public final class LikePattern {
  private static final int ANY_CHARACTER = 256;
  private static final int ANY_SEQUENCE = 257;

  /** A trailing escape character, which is an error only if matching reaches it. */
  private static final int DANGLING_ESCAPE = 258;

  private final int[] tokens;

  public LikePattern(String pattern) {
    byte[] bytes = pattern.getBytes(UTF_8);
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
        retryIndex = findToken(tokens[tokenIndex], bytes, index, end);
        index = retryIndex;
      } else if (token == DANGLING_ESCAPE) {
        throw new SqlException(
            SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
      } else if (retryTokenIndex < 0) {
        return false;
      } else {
        tokenIndex = retryTokenIndex;
        retryIndex =
            findToken(
                tokens[tokenIndex],
                bytes,
                TextPaths.skipCodePoints(bytes, retryIndex, end, 1),
                end);
        index = retryIndex;
      }
    }
    while (tokenIndex < tokens.length && tokens[tokenIndex] == ANY_SEQUENCE) {
      tokenIndex++;
    }
    return tokenIndex == tokens.length;
  }

  private static int findToken(int token, byte[] bytes, int start, int end) {
    int index = start;
    while (token < ANY_CHARACTER && index < end && bytes[index] != token) {
      index++;
    }
    return index;
  }
}

package dev.convoy.types.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.convoy.types.ByteString;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;

/** The text encodings of bytea: hex, escape and base64. */
public final class ByteaText {
  private static final CharMatcher WHITE_SPACE = CharMatcher.anyOf(" \t\n\r");
  private static final int BASE64_LINE_BYTES = 57;
  private static final Base64.Encoder BASE64 = Base64.getMimeEncoder(76, new byte[] {'\n'});

  private ByteaText() {}

  static ByteString parse(String text) {
    return new ByteString(
        text.startsWith("\\x") ? decodeHex(text.substring(2)) : decodeEscapes(text));
  }

  public static String encode(byte[] bytes, String encoding) {
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" ->
          BASE64.encodeToString(bytes)
              + (bytes.length > 0 && bytes.length % BASE64_LINE_BYTES == 0 ? "\n" : "");
      case "escape" -> encodeEscapes(bytes);
      default -> throw createEncodingError(encoding);
    };
  }

  public static byte[] decode(String text, String encoding) {
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "hex" -> decodeHex(text);
      case "base64" -> decodeBase64(WHITE_SPACE.removeFrom(text));
      case "escape" -> decodeEscapes(text);
      default -> throw createEncodingError(encoding);
    };
  }

  private static SqlException createEncodingError(String encoding) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + encoding + "\"");
  }

  private static byte[] decodeHex(String text) {
    byte[] bytes = new byte[text.length() / 2];
    int count = 0;
    try {
      for (int index = 0; index < text.length(); index++) {
        if (!WHITE_SPACE.matches(text.charAt(index))) {
          bytes[count++] = (byte) HexFormat.fromHexDigits(text, index, index + 2);
          index++;
        }
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data for byte " + count, e);
    }
    return count == bytes.length ? bytes : Arrays.copyOf(bytes, count);
  }

  private static byte[] decodeBase64(String text) {
    if (text.length() % 4 != 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid base64 end sequence");
    }
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid symbol found while decoding base64 sequence",
          e);
    }
  }

  private static String encodeEscapes(byte[] bytes) {
    StringBuilder text = new StringBuilder();
    for (byte value : bytes) {
      if (value <= 0) {
        text.append('\\').append((value >> 6) & 3).append((value >> 3) & 7).append(value & 7);
      } else {
        text.repeat(value, value == '\\' ? 2 : 1);
      }
    }
    return text.toString();
  }

  private static byte[] decodeEscapes(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    int count = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] != '\\') {
        bytes[count++] = bytes[index];
      } else if (index + 1 < bytes.length && bytes[index + 1] == '\\') {
        bytes[count++] = bytes[++index];
      } else if (index + 3 < bytes.length
          && (bytes[index + 1] & ~3) == '0'
          && (bytes[index + 2] & ~7) == '0'
          && (bytes[index + 3] & ~7) == '0') {
        bytes[count++] = (byte) Integer.parseInt(new String(bytes, index + 1, 3, UTF_8), 8);
        index += 3;
      } else {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
      }
    }
    return Arrays.copyOf(bytes, count);
  }
}

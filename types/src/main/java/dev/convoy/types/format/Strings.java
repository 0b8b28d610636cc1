package dev.convoy.types.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.convoy.types.PaddedText;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.TextVector;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Pattern;

/** Validation, length limits and padding of the string types. Lengths count code points. */
public final class Strings {
  public static final int MAX_NAME_BYTES = 63;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

  private Strings() {}

  /** Decodes UTF-8. Raises 22021 for a malformed sequence or a zero byte. */
  public static String decode(byte[] bytes, int offset, int length) {
    try {
      String text = new String(bytes, offset, length, UTF_8);
      if (text.indexOf('\uFFFD') >= 0) {
        // The constructor replaces malformed input, which the slower decoder reports.
        UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
      }
      if (text.indexOf(0) < 0) {
        return text;
      }
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": 0x00");
    } catch (CharacterCodingException e) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"", e);
    }
  }

  public static int getLength(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Returns the code points from {@code start} to {@code end}, exclusive, that exist. */
  public static String slice(String text, long start, long end) {
    int length = getLength(text);
    int first = Math.clamp(start, 0, length);
    int begin = text.offsetByCodePoints(0, first);
    return text.substring(
        begin, text.offsetByCodePoints(begin, Math.clamp(end, first, length) - first));
  }

  /**
   * Returns the boxed value of {@code text} in a string type. Raises 22001 if more than spaces
   * would be cut and {@code canTruncate} is false.
   */
  public static Object constrain(String text, SqlType type, boolean canTruncate) {
    if (type.kind() == TypeKind.NAME) {
      return truncateName(text);
    }
    if (type.kind() == TypeKind.BYTE_CHAR) {
      return takeFirstByte(text);
    }
    String result = text;
    if (type.precision() >= 0 && getLength(text) > type.precision()) {
      if (!canTruncate && getLength(stripPadding(text)) > type.precision()) {
        throw new SqlException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
      }
      result = slice(text, 0, type.precision());
    }
    if (type.kind() != TypeKind.CHAR) {
      return result;
    }
    String stripped = stripPadding(result);
    return type.withCollation(null).equals(SqlType.BPCHAR)
        ? new PaddedText(stripped, result.length() - stripped.length())
        : stripped;
  }

  public static boolean isLongName(String text) {
    return text.getBytes(UTF_8).length > MAX_NAME_BYTES;
  }

  /** Returns the longest prefix of {@code text} that fits an identifier. */
  public static String truncateName(String text) {
    return truncateName(text, "");
  }

  /**
   * Returns the identifier of the longest prefix of {@code text} that leaves room for the ASCII
   * {@code suffix}, and that suffix.
   */
  public static String truncateName(String text, String suffix) {
    return truncateToBytes(text, MAX_NAME_BYTES - suffix.length()) + suffix;
  }

  /** Returns the longest prefix of {@code text} that has at most {@code byteCount} bytes. */
  public static String truncateToBytes(String text, int byteCount) {
    CharBuffer characters = CharBuffer.wrap(text);
    // The encoder stops before the first character that does not fit.
    UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(byteCount), true);
    return text.substring(0, characters.position());
  }

  private static String takeFirstByte(String text) {
    if (OCTAL_ESCAPE.matcher(text).matches() || (!text.isEmpty() && text.charAt(0) > Ascii.MAX)) {
      throw SqlException.createUnsupported(
          "the non-ASCII or escaped \"char\" value \"" + text + "\"");
    }
    return text.substring(0, Math.min(1, text.length()));
  }

  /** Restores the trailing spaces of a char(n) value. */
  public static String pad(String text, SqlType type) {
    return type.kind() == TypeKind.CHAR
        ? text + " ".repeat(Math.max(0, type.precision() - getLength(text)))
        : text;
  }

  static ValueParser createParser(SqlType type) {
    int maxLength = type.precision() < 0 ? Integer.MAX_VALUE : type.precision();
    boolean isText = type.getPhysicalType() == PhysicalType.TEXT;
    boolean isPadded = type.kind() == TypeKind.CHAR;
    return (bytes, offset, length, target) -> {
      int signs = 0;
      for (int i = offset; i < offset + length; i++) {
        signs |= bytes[i] | (bytes[i] - 1);
      }
      boolean isAsciiWithoutZero = signs >= 0;
      if (isText
          && isAsciiWithoutZero
          && length <= maxLength
          && !(isPadded && length > 0 && bytes[offset + length - 1] == ' ')) {
        ((TextVector) target).appendBytes(bytes, offset, length);
      } else {
        target.appendValue(constrain(decode(bytes, offset, length), type, false));
      }
    };
  }

  static ValueWriter createWriter(SqlType type) {
    if (type.kind() == TypeKind.CHAR) {
      return (vector, row, output) ->
          write(pad(TextFormat.getObject(vector, row).toString(), type), output);
    }
    return (vector, row, output) -> {
      BytesVector text = (BytesVector) vector;
      int[] offsets = text.getOffsets();
      output.writeBytes(text.getBytes(), offsets[row], offsets[row + 1] - offsets[row]);
    };
  }

  static void write(String text, ByteWriter output) {
    byte[] bytes = text.getBytes(UTF_8);
    output.writeBytes(bytes, 0, bytes.length);
  }

  private static String stripPadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }
}

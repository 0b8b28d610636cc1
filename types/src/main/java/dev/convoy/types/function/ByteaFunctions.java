package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.BYTEA;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import dev.convoy.types.ByteString;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ByteaText;
import dev.convoy.types.format.Strings;
import dev.convoy.types.kernel.LikePattern;
import dev.convoy.types.numeric.NumberRanges;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The functions and operators of bytea. */
final class ByteaFunctions {
  private ByteaFunctions() {}

  static void register(FunctionTable table) {
    table.define(
        "||",
        BYTEA,
        List.of(BYTEA, BYTEA),
        call -> new ByteString(Bytes.concat(call.getBytes(0), call.getBytes(1))));
    table.define(
        "length octet_length", INTEGER, List.of(BYTEA), call -> (long) call.getBytes(0).length);
    table
        .define(
            "bit_length",
            INTEGER,
            List.of(BYTEA),
            call -> NumberRanges.checkInteger(8L * call.getBytes(0).length, INTEGER))
        .markFailing();
    table.define(
        "bit_count",
        BIGINT,
        List.of(BYTEA),
        call -> (long) BitSet.valueOf(call.getBytes(0)).cardinality());
    table.define(
        "strpos",
        INTEGER,
        List.of(BYTEA, BYTEA),
        // In Latin-1 each byte is one character.
        call ->
            call.getCompiled(
                        new String(call.getBytes(1), ISO_8859_1), TextSearch.class, TextSearch::new)
                    .findIndex(new String(call.getBytes(0), ISO_8859_1), 0)
                + 1L);
    table
        .define(
            "substr substring",
            BYTEA,
            List.of(BYTEA, INTEGER, INTEGER),
            call ->
                new ByteString(
                    sliceBytes(
                        call.getBytes(0),
                        call.getLong(1),
                        call.hasValue(2) ? call.getLong(2) : 1L << 40)))
        .requireOnly(2)
        .markFailing();
    table
        .define(
            "overlay", BYTEA, List.of(BYTEA, BYTEA, INTEGER, INTEGER), ByteaFunctions::overlayBytes)
        .requireOnly(3)
        .markFailing();
    for (String name : List.of("btrim", "ltrim", "rtrim")) {
      table.define(
          name,
          BYTEA,
          List.of(BYTEA, BYTEA),
          call -> trimBytes(call, !name.equals("rtrim"), !name.equals("ltrim")));
    }
    for (String symbol : List.of("~~", "!~~")) {
      // In Latin-1 each byte is one character.
      table
          .define(
              symbol,
              SqlType.BOOLEAN,
              List.of(BYTEA, BYTEA),
              call ->
                  call.getCompiled(
                              new String(call.getBytes(1), ISO_8859_1),
                              LikePattern.class,
                              pattern -> PatternFunctions.compileLike(call, pattern))
                          .matches(new String(call.getBytes(0), ISO_8859_1))
                      == symbol.equals("~~"))
          .markFailing();
    }
    table
        .define(
            "like_escape",
            BYTEA,
            List.of(BYTEA, BYTEA),
            call ->
                new ByteString(
                    PatternFunctions.normalizeEscapes(
                            new String(call.getBytes(0), ISO_8859_1),
                            new String(call.getBytes(1), ISO_8859_1))
                        .getBytes(ISO_8859_1)))
        .markFailing();
    defineAccessors(table, "bit", 1);
    defineAccessors(table, "byte", Byte.SIZE);
    table.define(
        "md5",
        TEXT,
        List.of(BYTEA),
        call -> HexFormat.of().formatHex(computeDigest("MD5", call.getBytes(0))));
    for (int bitCount : List.of(224, 256, 384, 512)) {
      table.define(
          "sha" + bitCount,
          BYTEA,
          List.of(BYTEA),
          call -> new ByteString(computeDigest("SHA-" + bitCount, call.getBytes(0))));
    }
    table
        .define(
            "encode",
            TEXT,
            List.of(BYTEA, TEXT),
            call -> {
              call.reserveResult(2L * call.getBytes(0).length);
              return ByteaText.encode(call.getBytes(0), call.getText(1));
            })
        .markFailingUnless(call -> Set.of("hex", "base64", "escape").contains(call.getText(1, "")));
    table
        .define(
            "decode",
            BYTEA,
            List.of(TEXT, TEXT),
            call -> new ByteString(ByteaText.decode(call.getText(0), call.getText(1))))
        .markFailing();
    table
        .define(
            "convert_from",
            TEXT,
            List.of(BYTEA, TEXT),
            call -> decodeText(call.getBytes(0), call.getText(1)))
        .markFailing();
    table
        .define(
            "convert_to",
            BYTEA,
            List.of(TEXT, TEXT),
            call -> encodeText(call.getText(0), call.getText(1)))
        .markFailing();
    table
        .define(
            "convert",
            BYTEA,
            List.of(BYTEA, TEXT, TEXT),
            call -> encodeText(decodeText(call.getBytes(0), call.getText(1)), call.getText(2)))
        .markFailing();
  }

  /** Defines the functions that get and set a {@code unit} of {@code bitCount} bits. */
  private static void defineAccessors(FunctionTable table, String unit, int bitCount) {
    int mask = (1 << bitCount) - 1;
    table
        .define(
            "get_" + unit,
            INTEGER,
            List.of(BYTEA, BIGINT),
            call -> {
              long offset = getBitOffset(call, bitCount);
              return (long) ((call.getBytes(0)[(int) (offset / 8)] >> (offset % 8)) & mask);
            })
        .markFailing();
    table
        .define(
            "set_" + unit,
            BYTEA,
            List.of(BYTEA, BIGINT, INTEGER),
            call -> {
              long offset = getBitOffset(call, bitCount);
              if (bitCount == 1 && (call.getLong(2) & ~1L) != 0) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "new bit must be 0 or 1");
              }
              byte[] bytes = call.getBytes(0).clone();
              int index = (int) (offset / 8);
              bytes[index] =
                  (byte)
                      ((bytes[index] & ~(mask << (offset % 8)))
                          | (((int) call.getLong(2) & mask) << (offset % 8)));
              return new ByteString(bytes);
            })
        .markFailing();
  }

  private static long getBitOffset(Arguments call, int bitCount) {
    long count = 8L * call.getBytes(0).length / bitCount;
    long index = call.getLong(1);
    if (index < 0 || index >= count) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "index " + index + " out of valid range, 0.." + (count - 1));
    }
    return index * bitCount;
  }

  /** The first byte has {@code position} 1. */
  private static byte[] sliceBytes(byte[] bytes, long position, long length) {
    if (length < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return Arrays.copyOfRange(
        bytes,
        Math.clamp(position - 1, 0, bytes.length),
        Math.clamp(position - 1 + length, 0, bytes.length));
  }

  private static ByteString overlayBytes(Arguments call) {
    long position = call.getLong(2);
    long length = call.hasValue(3) ? call.getLong(3) : call.getBytes(1).length;
    return new ByteString(
        Bytes.concat(
            sliceBytes(call.getBytes(0), 1, position - 1),
            call.getBytes(1),
            sliceBytes(call.getBytes(0), position + length, 1L << 40)));
  }

  private static ByteString trimBytes(Arguments call, boolean trimsStart, boolean trimsEnd) {
    byte[] bytes = call.getBytes(0);
    BitSet trimmedBytes = new BitSet();
    for (byte trimmed : call.getBytes(1)) {
      trimmedBytes.set(trimmed & 0xFF);
    }
    int start = 0;
    int end = bytes.length;
    while (trimsStart && start < end && trimmedBytes.get(bytes[start] & 0xFF)) {
      start++;
    }
    while (trimsEnd && start < end && trimmedBytes.get(bytes[end - 1] & 0xFF)) {
      end--;
    }
    return new ByteString(Arrays.copyOfRange(bytes, start, end));
  }

  private static byte[] computeDigest(String algorithm, byte[] bytes) {
    try {
      return MessageDigest.getInstance(algorithm).digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String decodeText(byte[] bytes, String encoding) {
    Charset charset = getCharset(encoding);
    try {
      byte[] utf8 =
          charset.equals(UTF_8)
              ? bytes
              : charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().getBytes(UTF_8);
      return Strings.decode(utf8, 0, utf8.length);
    } catch (CharacterCodingException e) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "a byte in encoding \"" + encoding + "\" has no equivalent in UTF8",
          e);
    }
  }

  private static ByteString encodeText(String text, String encoding) {
    Charset charset = getCharset(encoding);
    if (!charset.newEncoder().canEncode(text)) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "a character has no equivalent in encoding \"" + encoding + "\"");
    }
    return new ByteString(text.getBytes(charset));
  }

  private static Charset getCharset(String encoding) {
    return switch (CharMatcher.anyOf("-_").removeFrom(encoding).toLowerCase(Locale.ROOT)) {
      case "utf8", "unicode", "sqlascii" -> UTF_8;
      case "latin1", "iso88591" -> ISO_8859_1;
      case "latin9", "iso885915" -> Charset.forName("ISO-8859-15");
      case "win1252", "windows1252" -> Charset.forName("windows-1252");
      default -> throw SqlException.createUnsupported("the encoding \"" + encoding + "\"");
    };
  }
}

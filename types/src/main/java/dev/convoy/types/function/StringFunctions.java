package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.Strings;
import dev.convoy.types.kernel.TextPaths;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * String functions under collation C: positions count code points, and only ASCII letters have a
 * case.
 */
public final class StringFunctions {
  private static final int MAX_LENGTH = 1 << 28;

  private static final List<SqlType> ONE_TEXT = List.of(TEXT);
  private static final List<SqlType> TWO_TEXTS = List.of(TEXT, TEXT);
  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");

  /** The key words that PostgreSQL 15 does not accept as a name everywhere. */
  private static final Set<String> RESTRICTED_WORDS =
      Set.of(
          """
          all analyse analyze and any array as asc asymmetric authorization between bigint binary
          bit boolean both case cast char character check coalesce collate collation column
          concurrently constraint create cross current_catalog current_date current_role
          current_schema current_time current_timestamp current_user dec decimal default
          deferrable desc distinct do else end except exists extract false fetch float for foreign
          freeze from full grant greatest group grouping having ilike in initially inner inout int
          integer intersect interval into is isnull join lateral leading least left like limit
          localtime localtimestamp national natural nchar none normalize not notnull null nullif
          numeric offset on only or order out outer overlaps overlay placing position precision
          primary real references returning right row select session_user setof similar smallint
          some substring symmetric table tablesample then time timestamp to trailing treat trim
          true union unique user using values varchar variadic verbose when where window with
          xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi
          xmlroot xmlserialize xmltable
          """
              .split("\\s"));

  private StringFunctions() {}

  static void register(FunctionTable table) {
    registerInspection(table);
    registerSlicing(table);
    registerEditing(table);
    ConcatenationFunctions.register(table);
    table
        .define("chr", TEXT, List.of(INTEGER), call -> createCharacter(call.getLong(0)))
        .markFailing();
    table.define("md5", TEXT, ONE_TEXT, call -> computeMd5(call.getText(0)));
    table.define(
        "to_hex", TEXT, List.of(INTEGER), call -> Integer.toHexString((int) call.getLong(0)));
    table.define("to_hex", TEXT, List.of(BIGINT), call -> Long.toHexString(call.getLong(0)));
    table.define("quote_ident", TEXT, ONE_TEXT, call -> quoteIdentifier(call.getText(0)));
    table.define("quote_literal", TEXT, ONE_TEXT, call -> quoteLiteral(call.getText(0)));
    table
        .define(
            "quote_nullable",
            TEXT,
            ONE_TEXT,
            call -> ConcatenationFunctions.formatArgument(call, 0, "L"))
        .acceptNulls();
  }

  private static void registerInspection(FunctionTable table) {
    table
        .define(
            "length char_length character_length",
            INTEGER,
            ONE_TEXT,
            call -> (long) Strings.getLength(call.getText(0)))
        .withFastPath(call -> TextPaths.createMapping(TextPaths::countCodePoints));
    for (SqlType type : List.of(TEXT, SqlType.BPCHAR)) {
      table.define(
          "octet_length",
          INTEGER,
          List.of(type),
          call -> (long) call.getText(0).getBytes(UTF_8).length);
    }
    table.define(
        "bit_length", INTEGER, ONE_TEXT, call -> 8L * call.getText(0).getBytes(UTF_8).length);
    table.define(
        "ascii",
        INTEGER,
        ONE_TEXT,
        call -> call.getText(0).isEmpty() ? 0L : call.getText(0).codePointAt(0));
    table
        .define(
            "starts_with ^@",
            BOOLEAN,
            TWO_TEXTS,
            call -> call.getText(0).startsWith(call.getText(1)))
        .withFastPath(
            call ->
                call.hasValue(1)
                    ? TextPaths.createPrefixTest(call.getText(1).getBytes(UTF_8))
                    : null);
    table
        .define(
            "strpos position",
            INTEGER,
            TWO_TEXTS,
            call -> {
              int index = findTarget(call, 0);
              return index < 0 ? 0L : call.getText(0).codePointCount(0, index) + 1L;
            })
        .withFastPath(
            call ->
                hasShortTarget(call)
                    ? TextPaths.createSearch(call.getText(1).getBytes(UTF_8))
                    : null);
  }

  private static void registerSlicing(FunctionTable table) {
    table
        .define(
            "substring substr",
            TEXT,
            List.of(TEXT, INTEGER, INTEGER),
            call -> takeSubstring(call.getText(0), call.getLong(1), getSubstringLength(call)))
        .requireOnly(2)
        .markFailingUnless(call -> getSubstringLength(call) >= 0)
        .withFastPath(
            call ->
                call.hasValue(1) && call.getLong(1) > 0 && getSubstringLength(call) >= 0
                    ? TextPaths.createSubstring(call.getLong(1) - 1, getSubstringLength(call))
                    : null);
    table
        .define(
            "left",
            TEXT,
            List.of(TEXT, INTEGER),
            call ->
                Strings.slice(
                    call.getText(0),
                    0,
                    call.getLong(1)
                        + (call.getLong(1) < 0 ? Strings.getLength(call.getText(0)) : 0)))
        .withFastPath(
            call ->
                call.hasValue(1) && call.getLong(1) >= 0
                    ? TextPaths.createSubstring(0, call.getLong(1))
                    : TextPaths.createVariablePrefix());
    table
        .define(
            "right",
            TEXT,
            List.of(TEXT, INTEGER),
            call ->
                Strings.slice(
                    call.getText(0),
                    (call.getLong(1) < 0 ? 0 : Strings.getLength(call.getText(0)))
                        - call.getLong(1),
                    MAX_LENGTH))
        .withFastPath(
            call ->
                call.hasValue(1) && call.getLong(1) >= 0
                    ? TextPaths.createSuffix(call.getLong(1))
                    : null);
    table
        .define(
            "btrim trim",
            TEXT,
            TWO_TEXTS,
            call -> trimEnd(trimStart(call.getText(0), getTrimmed(call)), getTrimmed(call)))
        .requireOnly(1);
    table
        .define("ltrim", TEXT, TWO_TEXTS, call -> trimStart(call.getText(0), getTrimmed(call)))
        .requireOnly(1);
    table
        .define("rtrim", TEXT, TWO_TEXTS, call -> trimEnd(call.getText(0), getTrimmed(call)))
        .requireOnly(1);
    table
        .define(
            "split_part",
            TEXT,
            List.of(TEXT, TEXT, INTEGER),
            call -> getPart(split(call), call.getLong(2)))
        .markFailingUnless(call -> call.hasValue(2) && call.getLong(2) != 0)
        .withFastPath(
            call ->
                hasShortTarget(call) && call.hasValue(2) && call.getLong(2) > 0
                    ? TextPaths.createSplitting(call.getText(1).getBytes(UTF_8), call.getLong(2))
                    : null);
  }

  private static void registerEditing(FunctionTable table) {
    table
        .define("lower", TEXT, ONE_TEXT, call -> toLowerCase(call.getText(0)))
        .withFastPath(call -> TextPaths.createCaseShift('A'));
    table
        .define("upper", TEXT, ONE_TEXT, call -> shiftLetters(call.getText(0), 'a', 'A'))
        .withFastPath(call -> TextPaths.createCaseShift('a'));
    table.define("initcap", TEXT, ONE_TEXT, call -> capitalizeWords(call.getText(0)));
    table.define(
        "reverse", TEXT, ONE_TEXT, call -> new StringBuilder(call.getText(0)).reverse().toString());
    table.define("replace", TEXT, List.of(TEXT, TEXT, TEXT), StringFunctions::replaceText);
    table.define(
        "translate",
        TEXT,
        List.of(TEXT, TEXT, TEXT),
        call -> translate(call.getText(0), call.getText(1), call.getText(2)));
    table
        .define(
            "repeat",
            TEXT,
            List.of(TEXT, INTEGER),
            call -> repeat(call, call.getText(0), call.getLong(1)))
        .markFailing();
    table
        .define(
            "lpad",
            TEXT,
            List.of(TEXT, INTEGER, TEXT),
            call -> createPadding(call) + Strings.slice(call.getText(0), 0, call.getLong(1)))
        .requireOnly(2)
        .markFailingUnless(StringFunctions::hasSmallWidth);
    table
        .define(
            "rpad",
            TEXT,
            List.of(TEXT, INTEGER, TEXT),
            call -> Strings.slice(call.getText(0), 0, call.getLong(1)) + createPadding(call))
        .requireOnly(2)
        .markFailingUnless(StringFunctions::hasSmallWidth);
    table
        .define(
            "overlay",
            TEXT,
            List.of(TEXT, TEXT, INTEGER, INTEGER),
            call -> {
              long length = call.hasValue(3) ? call.getLong(3) : Strings.getLength(call.getText(1));
              return takeSubstring(call.getText(0), 1, call.getLong(2) - 1)
                  + call.getText(1)
                  + Strings.slice(call.getText(0), call.getLong(2) + length - 1, MAX_LENGTH);
            })
        .requireOnly(3)
        .markFailing();
  }

  static List<SqlType> typeUnknownsAsText(List<SqlType> types) {
    return types.stream().map(type -> type.kind() == TypeKind.UNKNOWN ? TEXT : type).toList();
  }

  static String toLowerCase(String text) {
    return shiftLetters(text, 'A', 'a');
  }

  /** Splits the first argument at the second. */
  static List<String> split(Arguments call) {
    String text = call.getText(0);
    String separator = call.getText(1);
    if (separator.isEmpty()) {
      return List.of(text);
    }
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end = findTarget(call, 0); end >= 0; end = findTarget(call, start)) {
      parts.add(text.substring(start, end));
      call.reserveElements(parts.size());
      start = end + separator.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  public static String quoteIdentifier(String name) {
    return PLAIN_IDENTIFIER.matcher(name).matches() && !RESTRICTED_WORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Returns -1 for a length that is not known. */
  private static long getSubstringLength(Arguments call) {
    if (call.getCount() == 2) {
      return 1L << 40;
    }
    return call.hasValue(2) ? call.getLong(2) : -1;
  }

  private static String takeSubstring(String text, long position, long length) {
    if (length < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return Strings.slice(text, position - 1, position - 1 + length);
  }

  private static String getPart(List<String> parts, long position) {
    if (position == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    return Math.abs(position) > parts.size()
        ? ""
        : parts.get((int) (position > 0 ? position - 1 : parts.size() + position));
  }

  /** Returns the code points that a trim function removes. */
  private static BitSet getTrimmed(Arguments call) {
    return call.getCompiled(
        call.getText(1, " "),
        BitSet.class,
        characters -> characters.codePoints().collect(BitSet::new, BitSet::set, BitSet::or));
  }

  private static String trimStart(String text, BitSet characters) {
    int start = 0;
    while (start < text.length() && characters.get(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    return text.substring(start);
  }

  private static String trimEnd(String text, BitSet characters) {
    int end = text.length();
    while (end > 0 && characters.get(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(0, end);
  }

  private static String shiftLetters(String text, char sourceBase, char targetBase) {
    char[] characters = text.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      int letter = characters[i] - sourceBase;
      if (letter >= 0 && letter < 26) {
        characters[i] = (char) (targetBase + letter);
      }
    }
    return new String(characters);
  }

  private static String capitalizeWords(String text) {
    char[] characters = toLowerCase(text).toCharArray();
    boolean isInWord = false;
    for (int i = 0; i < characters.length; i++) {
      boolean isWordCharacter = characters[i] < 128 && Character.isLetterOrDigit(characters[i]);
      if (isWordCharacter && !isInWord) {
        characters[i] = Character.toUpperCase(characters[i]);
      }
      isInWord = isWordCharacter;
    }
    return new String(characters);
  }

  private static String translate(String text, String source, String target) {
    // A negative replacement removes the code point.
    Map<Integer, Integer> replacements = new HashMap<>();
    PrimitiveIterator.OfInt targets = target.codePoints().iterator();
    source
        .codePoints()
        .forEach(
            codePoint ->
                replacements.putIfAbsent(codePoint, targets.hasNext() ? targets.nextInt() : -1));
    return text.codePoints()
        .map(codePoint -> replacements.getOrDefault(codePoint, codePoint))
        .filter(codePoint -> codePoint >= 0)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static boolean hasSmallWidth(Arguments call) {
    return call.hasValue(1) && call.getLong(1) < MAX_LENGTH / 4;
  }

  private static String createPadding(Arguments call) {
    String fill = call.getText(2, " ");
    long width = call.getLong(1) - Strings.getLength(call.getText(0));
    return fill.isEmpty()
        ? ""
        : Strings.slice(repeat(call, fill, width / Strings.getLength(fill) + 1), 0, width);
  }

  static String repeat(Arguments call, String text, long count) {
    if (text.length() * count > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length exceeds " + MAX_LENGTH + " characters");
    }
    call.reserveResult(text.length() * count);
    return text.repeat((int) Math.max(count, 0));
  }

  private static String createCharacter(long codePoint) {
    if (codePoint <= 0
        || codePoint > Character.MAX_CODE_POINT
        || Character.getType((int) codePoint) == Character.SURROGATE) {
      throw new SqlException(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "character number " + codePoint + " is not permitted");
    }
    return Character.toString((int) codePoint);
  }

  private static String computeMd5(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String replaceText(Arguments call) {
    String text = call.getText(0);
    String target = call.getText(1);
    if (target.isEmpty()) {
      return text;
    }
    int growth = call.getText(2).length() - target.length();
    long length = text.length();
    for (int index = growth > 0 ? findTarget(call, 0) : -1;
        index >= 0;
        index = findTarget(call, index + target.length())) {
      length += growth;
    }
    call.reserveResult(length);
    StringBuilder result = new StringBuilder();
    int start = 0;
    for (int end = findTarget(call, 0); end >= 0; end = findTarget(call, start)) {

      result.append(text, start, end).append(call.getText(2));
      start = end + target.length();
    }
    return start == 0 ? text : result.append(text, start, text.length()).toString();
  }

  /** Returns the index of the second argument in the first, from {@code start}; -1 if absent. */
  private static int findTarget(Arguments call, int start) {
    return call.getCompiled(call.getText(1), TextSearch.class, TextSearch::new)
        .findIndex(call.getText(0), start);
  }

  /** A search for a short second argument takes nearly linear time. */
  private static boolean hasShortTarget(Arguments call) {
    return call.hasValue(1)
        && !call.getText(1).isEmpty()
        && call.getText(1).length() <= TextSearch.MAX_SHORT_LENGTH;
  }
}

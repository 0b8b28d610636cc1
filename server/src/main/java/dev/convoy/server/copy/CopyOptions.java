package dev.convoy.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.parser.syntax.Option;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The options of a COPY statement. The column sets hold names, or {@code *} for all columns. */
public record CopyOptions(
    Format format,
    byte delimiter,
    byte quote,
    byte escape,
    String nullText,
    Header header,
    Charset encoding,
    Set<String> forceQuote,
    Set<String> forceNotNull,
    Set<String> forceNull) {
  /** The value of the option FORMAT. */
  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  /** Whether the first line names the columns, and whether the names must equal the table's. */
  public enum Header {
    ABSENT,
    PRESENT,
    MATCH
  }

  private static final Set<String> NAMES =
      Set.of("format", "delimiter", "null", "header", "encoding", "freeze");
  private static final Set<String> CSV_NAMES =
      Set.of("quote", "escape", "force_quote", "force_not_null", "force_null");

  /** Validates {@code options} for a COPY of {@code columnNames}. */
  public static CopyOptions parse(List<Option> options, List<String> columnNames) {
    Map<String, Option> byName = new HashMap<>();
    for (Option option : options) {
      if (!NAMES.contains(option.name()) && !CSV_NAMES.contains(option.name())) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "option \"" + option.name() + "\" not recognized");
      }
      if (byName.put(option.name(), option) != null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "option \"" + option.name() + "\" is specified more than once");
      }
    }
    Format format = parseFormat(getText(byName, "format", "text"));
    boolean isCsv = format == Format.CSV;
    if (format == Format.BINARY
        && (byName.containsKey("delimiter")
            || byName.containsKey("null")
            || parseHeader(byName.get("header")) != Header.ABSENT)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot specify DELIMITER, NULL or HEADER in BINARY mode");
    }
    for (String name : CSV_NAMES) {
      if (!isCsv && byName.containsKey(name)) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "COPY option " + name + " requires FORMAT csv");
      }
    }
    byte delimiter = getCharacter(byName, "delimiter", isCsv ? ',' : '\t');
    byte quote = getCharacter(byName, "quote", '"');
    String nullText = getText(byName, "null", isCsv ? "" : "\\N");
    if (isCsv
        ? delimiter == quote
        : (delimiter == '\\' || delimiter == '.' || Character.isLetterOrDigit(delimiter))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY delimiter cannot be \"" + (char) delimiter + "\"");
    }
    if (nullText
        .chars()
        .anyMatch(character -> character == delimiter || character == '\n' || character == '\r')) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY null representation cannot contain the delimiter or a line break");
    }
    return new CopyOptions(
        format,
        delimiter,
        quote,
        getCharacter(byName, "escape", (char) quote),
        nullText,
        parseHeader(byName.get("header")),
        parseEncoding(getText(byName, "encoding", "UTF8")),
        getColumns(byName.get("force_quote"), columnNames),
        getColumns(byName.get("force_not_null"), columnNames),
        getColumns(byName.get("force_null"), columnNames));
  }

  public boolean isCsv() {
    return format == Format.CSV;
  }

  private static Format parseFormat(String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "csv" -> Format.CSV;
      case "text" -> Format.TEXT;
      case "binary" -> Format.BINARY;
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "COPY format \"" + format + "\" not recognized");
    };
  }

  private static Header parseHeader(@Nullable Option option) {
    if (option == null) {
      return Header.ABSENT;
    }
    if (option.values().equals(List.of("match"))) {
      return Header.MATCH;
    }
    return option.getBoolean() ? Header.PRESENT : Header.ABSENT;
  }

  private static Charset parseEncoding(String name) {
    return switch (name.toLowerCase(Locale.ROOT).replaceAll("[-_]", "")) {
      case "utf8", "unicode" -> UTF_8;
      case "latin1", "iso88591" -> StandardCharsets.ISO_8859_1;
      case "win1252", "windows1252" -> Charset.forName("windows-1252");
      default ->
          throw SqlException.createUnsupported(
              "COPY encoding " + name + " (use UTF8, LATIN1 or WIN1252)");
    };
  }

  private static String getText(Map<String, Option> options, String name, String defaultValue) {
    Option option = options.get(name);
    return option == null ? defaultValue : option.getValue();
  }

  private static byte getCharacter(Map<String, Option> options, String name, char defaultValue) {
    byte[] bytes = getText(options, name, String.valueOf(defaultValue)).getBytes(UTF_8);
    if (bytes.length != 1 || bytes[0] == '\n' || bytes[0] == '\r') {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY " + name + " must be a single one-byte character other than a line break");
    }
    return bytes[0];
  }

  private static Set<String> getColumns(@Nullable Option option, List<String> columnNames) {
    if (option == null) {
      return Set.of();
    }
    if (option.values().equals(List.of("*"))) {
      return Set.copyOf(columnNames);
    }
    for (String name : option.values()) {
      if (!columnNames.contains(name)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            option.name() + " column \"" + name + "\" not referenced by COPY");
      }
    }
    return Set.copyOf(option.values());
  }
}

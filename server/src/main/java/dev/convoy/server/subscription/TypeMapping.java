package dev.convoy.server.subscription;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides which columns of PostgreSQL keep their values, equality and order in Convoy. Imports and
 * subscriptions share it.
 */
public final class TypeMapping {
  /** Types that a cast accepts, but whose values name objects of the source's catalog. */
  private static final Pattern CATALOG_TYPE = Pattern.compile("\"?reg[a-z]+\"?(\\[])?");

  private static final Pattern BYTE_ORDER_COLLATION =
      Pattern.compile("(\"?pg_catalog\"?\\.)?\"?(C|POSIX|default|ucs_basic)\"?");

  /** Captures a type without the modifiers, which only round its input. */
  private static final Pattern ROUNDING_TYPE =
      Pattern.compile("(?:(timestamp|time|numeric)\\([-\\d,]+\\)|(interval)[ (][^\\[]*)(.*)");

  private TypeMapping() {}

  /**
   * Returns the column type for {@code type}. {@code isValidCast} tells whether Convoy accepts a
   * cast to it.
   */
  public static Optional<String> findStoredType(String type, boolean isValidCast) {
    Matcher rounding = ROUNDING_TYPE.matcher(type);
    // A cast accepts the precision of a timestamp or an interval, but a column does not.
    if (!rounding.matches()
        || (isValidCast && (type.startsWith("numeric") || type.contains("(6)")))) {
      return Optional.of(type).filter(_ -> isValidCast && !CATALOG_TYPE.matcher(type).matches());
    }
    return Optional.of(rounding.replaceFirst("$1$2$3"));
  }

  /** Returns whether {@code type} stores its text, and has no equality and no order. */
  public static boolean isTextEquivalent(String type) {
    return type.matches("\"?xml\"?");
  }

  /** Returns whether the bytes of {@code encoding}, which C compares, sort as those of UTF-8. */
  public static boolean hasUtf8Order(String encoding) {
    return encoding.matches("UTF8|LATIN1|SQL_ASCII");
  }

  /** In SQL_ASCII each byte is a character, so no locale knows a letter beyond ASCII. */
  public static boolean hasOnlyAsciiLetters(String encoding) {
    return encoding.equals("SQL_ASCII");
  }

  public static boolean isSupportedCollation(@Nullable String collation) {
    return collation == null || BYTE_ORDER_COLLATION.matcher(collation).matches();
  }

  /** Returns whether the locale or collation {@code name} has letters outside ASCII. */
  public static boolean hasUnicodeLetters(@Nullable String name) {
    return !isSupportedCollation(name);
  }

  /** Returns whether {@code collation} is C.utf8, which orders by code point too. */
  public static boolean isUnicodeCollation(@Nullable String collation) {
    return collation != null
        && collation.matches("(\"?pg_catalog\"?\\.)?\"?(C\\.(?i:utf-?8)|pg_c_utf8)\"?");
  }
}

package dev.convoy.server.subscription;

import dev.convoy.types.DefaultCollation;
import java.util.Objects;

/** How the source compares the columns that have no COLLATE clause. */
record SourceLocale(String sortLocale, String characterLocale, String encoding) {
  static SourceLocale readFrom(SourceConnection connection) {
    // Version 17 has renamed daticulocale. Both are null for the provider libc.
    return connection
        .queryRows(
            """
            SELECT coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale'), datcollate, datctype,
              datlocprovider = 'i', pg_encoding_to_char(encoding)
            FROM pg_database d WHERE datname = current_database()
            """,
            row -> {
              String locale = row.getBoolean(4) ? row.getString(1) + "-x-icu" : row.getString(1);
              return new SourceLocale(
                  Objects.requireNonNullElse(locale, row.getString(2)),
                  Objects.requireNonNullElse(locale, row.getString(3)),
                  row.getString(5));
            })
        .getFirst();
  }

  /** Returns whether Convoy has this collation, as C or as C.utf8. */
  boolean isSupported() {
    return isSupportedLocale(sortLocale) && isSupportedLocale(characterLocale) && hasUtf8Order();
  }

  private boolean hasUtf8Order() {
    return TypeMapping.hasUtf8Order(encoding);
  }

  boolean isUnicode() {
    return TypeMapping.hasUnicodeLetters(characterLocale) && !hasOnlyAsciiLetters();
  }

  boolean hasOnlyAsciiLetters() {
    return TypeMapping.hasOnlyAsciiLetters(encoding);
  }

  DefaultCollation getDefaultCollation() {
    return isUnicode() ? DefaultCollation.C_UTF8 : DefaultCollation.C;
  }

  String describeUnsupportedSetting() {
    return hasUtf8Order()
        ? "the default collation \"%s\""
            .formatted(isSupportedLocale(sortLocale) ? characterLocale : sortLocale)
        : "the encoding " + encoding;
  }

  private static boolean isSupportedLocale(String locale) {
    return TypeMapping.isSupportedCollation(locale) || TypeMapping.isUnicodeCollation(locale);
  }
}

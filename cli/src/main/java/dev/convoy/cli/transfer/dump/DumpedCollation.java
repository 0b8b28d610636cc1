package dev.convoy.cli.transfer.dump;

import dev.convoy.server.subscription.TypeMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The default collation of the dumped database. Only {@code pg_dump --create} writes it. */
final class DumpedCollation {
  static final String UNICODE_NAME = "\"C.utf8\"";

  private static final Pattern LOCALE =
      Pattern.compile(
          " (?<option>LOCALE|LC_COLLATE|LC_CTYPE|ICU_LOCALE|BUILTIN_LOCALE) = '(?<name>[^']*+)'");

  private final List<String> locales = new ArrayList<>();
  private boolean isUnicode;

  /** Records the locales if {@code sql} is CREATE DATABASE. */
  void collectStatement(String sql) {
    if (!sql.startsWith("CREATE DATABASE ")) {
      return;
    }
    List<MatchResult> options = LOCALE.matcher(sql).results().toList();
    // The locale of another provider replaces that of the C library.
    boolean hasProvider = options.stream().anyMatch(DumpedCollation::isProviderLocale);
    for (MatchResult option : options) {
      if (isProviderLocale(option) == hasProvider) {
        String locale =
            option.group("name") + (option.group("option").equals("ICU_LOCALE") ? "-x-icu" : "");
        locales.add(locale);
        isUnicode |=
            TypeMapping.isUnicodeCollation(locale) && !option.group("option").equals("LC_COLLATE");
      }
    }
  }

  private static boolean isProviderLocale(MatchResult option) {
    return option.group("option").endsWith("_LOCALE");
  }

  /** Returns whether the letters of the dumped database are those of C.utf8. */
  boolean isUnicode() {
    return isUnicode;
  }

  /** Returns whether the dump shows that its text compares as it does in the cluster. */
  boolean isKept() {
    return !locales.isEmpty() && !isUnicode && listUnsupportedLocales().isEmpty();
  }

  void refuseUnsupportedLocales(DumpReport report) {
    listUnsupportedLocales()
        .forEach(
            locale ->
                report.addRefusal(
                    "the database has the default collation \"%s\", which is not supported; to compare and sort its text by bytes, use --byte-order-text"
                        .formatted(locale)));
  }

  private List<String> listUnsupportedLocales() {
    return locales.stream()
        .filter(
            locale ->
                !TypeMapping.isSupportedCollation(locale)
                    && !TypeMapping.isUnicodeCollation(locale))
        .distinct()
        .toList();
  }
}

package dev.convoy.cli.transfer.dump;

import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.parser.DefaultCollationRewriter;
import dev.convoy.parser.SourceDefinitions;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.server.subscription.TypeMapping;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The default collation of the dumped database. Only {@code pg_dump --create} writes it. */
final class DumpedCollation {
  static final String UNICODE_NAME = "\"C.utf8\"";

  private static final Pattern LOCALE =
      Pattern.compile(
          " (?<option>LOCALE|LC_COLLATE|LC_CTYPE|ICU_LOCALE|BUILTIN_LOCALE) = '(?<name>[^']*+)'");

  private static final Pattern ENCODING = Pattern.compile(" ENCODING = '([^']*+)'");

  private final List<String> locales = new ArrayList<>();
  private final List<String> encodings = new ArrayList<>();
  private final SourceDefinitions definitions = new SourceDefinitions();
  private final DefaultCollationRewriter rewriter = new DefaultCollationRewriter(definitions);
  private final boolean acceptsByteOrderText;
  private boolean isUnicode;

  DumpedCollation(boolean acceptsByteOrderText) {
    this.acceptsByteOrderText = acceptsByteOrderText;
  }

  /** Records {@code sql} if it creates a domain, function or view. */
  void collectDefinition(String sql) {
    if (keepsUnicode() && sql.startsWith("CREATE ")) {
      definitions.addDefinition(sql);
    }
  }

  void collectTable(TableLabel label, List<DumpedTable.Column> columns) {
    if (keepsUnicode()) {
      Map<String, String> types = new LinkedHashMap<>();
      for (DumpedTable.Column column : columns) {
        types.put(
            column.name(),
            column.type() + (column.collation() == null ? "" : " COLLATE " + column.collation()));
      }
      definitions.addTable(new QualifiedName(label.schema(), label.name()), types);
    }
  }

  /**
   * Returns the statement or expression {@code sql} with the COLLATE clauses that keep its meaning.
   * Raises an error if it names a collation that is not supported.
   */
  String addClauses(String sql) {
    return keepsUnicode() ? rewriter.rewriteDefinition(sql) : sql;
  }

  /** Records the locales and the encoding if {@code sql} is CREATE DATABASE. */
  void collectStatement(String sql) {
    if (!sql.startsWith("CREATE DATABASE ")) {
      return;
    }
    ENCODING.matcher(sql).results().forEach(match -> encodings.add(match.group(1)));
    List<MatchResult> options = LOCALE.matcher(sql).results().toList();
    // The locale of another provider replaces that of the C library.
    boolean hasProvider = options.stream().anyMatch(DumpedCollation::isProviderLocale);
    for (MatchResult option : options) {
      if (isProviderLocale(option) == hasProvider) {
        String locale =
            option.group("name") + (option.group("option").equals("ICU_LOCALE") ? "-x-icu" : "");
        locales.add(locale);
        isUnicode |=
            TypeMapping.isUnicodeCollation(locale)
                && !option.group("option").equals("LC_COLLATE")
                && encodings.stream().noneMatch(TypeMapping::hasOnlyAsciiLetters);
      }
    }
  }

  private static boolean isProviderLocale(MatchResult option) {
    return option.group("option").endsWith("_LOCALE");
  }

  /** Returns whether text with the default collation gets C.utf8. */
  boolean keepsUnicode() {
    return isUnicode && !acceptsByteOrderText;
  }

  /** Returns whether the dump shows that its text compares as it does in the cluster. */
  boolean isKept() {
    return !locales.isEmpty() && !isUnicode && listUnsupportedLocales().isEmpty();
  }

  void refuseUnsupportedLocales(DumpReport report) {
    for (String encoding : encodings) {
      if (!TypeMapping.hasUtf8Order(encoding)) {
        report.addRefusal(
            "the database has the encoding %s, whose bytes sort differently from those of UTF-8; to compare and sort its text by the bytes of UTF-8, use --byte-order-text"
                .formatted(encoding));
      }
    }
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

package dev.convoy.cli.transfer.dump;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ClusterCollation;
import dev.convoy.server.subscription.TypeMapping;
import dev.convoy.types.DefaultCollation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The default collation of the dumped database, which becomes that of an empty cluster. Only {@code
 * pg_dump --create} writes it.
 */
final class DumpedCollation {
  private static final Pattern LOCALE =
      Pattern.compile(
          " (?<option>LOCALE|LC_COLLATE|LC_CTYPE|ICU_LOCALE|BUILTIN_LOCALE) = '(?<name>[^']*+)'");
  private static final Pattern ENCODING = Pattern.compile(" ENCODING = '([^']*+)'");

  /** The statements that can store an expression. Other indexes change no answer. */
  private static final Pattern DEFINITION =
      DumpSyntax.compilePattern(
          "(?:CREATE|ALTER) (?:OR REPLACE |MATERIALIZED |UNLOGGED )?(?:TABLE|VIEW|DOMAIN|POLICY|UNIQUE INDEX"
              + "|FUNCTION(?=.*\\sLANGUAGE \"?sql\\b)) .*");

  private final ClusterCollation cluster;
  private final DumpOptions options;
  private final List<String> locales = new ArrayList<>();
  private final List<String> encodings = new ArrayList<>();
  private final List<String> characterLocales = new ArrayList<>();

  /** The first line of a definition whose results may depend on the default collation. */
  private @Nullable String affectedDefinition;

  /** The default that the cluster had, if the import has replaced it. */
  private @Nullable DefaultCollation replacedDefault;

  /** The default of the dump, if the cluster keeps another one. */
  private @Nullable DefaultCollation columnCollation;

  DumpedCollation(Client client, DumpOptions options) {
    cluster = new ClusterCollation(client);
    this.options = options;
  }

  /** Call it for each statement of the dump. */
  void collectStatement(String sql) {
    if (sql.startsWith("CREATE DATABASE ")) {
      collectDatabase(sql);
    } else if (affectedDefinition == null
        && DEFINITION.matcher(sql).matches()
        && ClusterCollation.mayAffect(sql)) {
      affectedDefinition = sql.lines().findFirst().orElseThrow();
    }
  }

  private void collectDatabase(String sql) {
    ENCODING.matcher(sql).results().forEach(match -> encodings.add(match.group(1)));
    List<MatchResult> matches = LOCALE.matcher(sql).results().toList();
    // The locale of another provider replaces that of the C library.
    boolean hasProvider = matches.stream().anyMatch(DumpedCollation::isProviderLocale);
    for (MatchResult option : matches) {
      if (isProviderLocale(option) == hasProvider) {
        String locale =
            option.group("name") + (option.group("option").equals("ICU_LOCALE") ? "-x-icu" : "");
        locales.add(locale);
        if (!option.group("option").equals("LC_COLLATE")) {
          characterLocales.add(locale);
        }
      }
    }
  }

  private static boolean isProviderLocale(MatchResult option) {
    return option.group("option").endsWith("_LOCALE");
  }

  /** Returns nothing if neither the dump nor an option names one locale. */
  private Optional<DefaultCollation> findSourceDefault() {
    List<DefaultCollation> defaults =
        (options.sourceLocale != null ? List.of(options.sourceLocale) : characterLocales)
            .stream()
                .map(
                    locale ->
                        TypeMapping.hasUnicodeLetters(locale) && !hasOnlyAsciiLetters()
                            ? DefaultCollation.C_UTF8
                            : DefaultCollation.C)
                .distinct()
                .toList();
    return defaults.size() == 1 ? Optional.of(defaults.getFirst()) : Optional.empty();
  }

  private boolean hasOnlyAsciiLetters() {
    return encodings.stream().anyMatch(TypeMapping::hasOnlyAsciiLetters);
  }

  /** Call it before the first object is created. */
  void applyDefault(DumpReport report) throws SQLException {
    DefaultCollation source = findSourceDefault().orElse(null);
    if (source == null) {
      return;
    }
    DefaultCollation current = cluster.readDefault();
    Optional<String> failure = cluster.trySetDefault(source);
    if (failure.isEmpty()) {
      replacedDefault = current;
    }
    // The legacy default can be kept for a dump that has C.
    if (failure.isEmpty() || source == current) {
      return;
    }
    columnCollation = source;
    if (affectedDefinition != null) {
      report.addRefusal(
          "%s ... needs the default collation \"%s\" (%s); import into an empty cluster as a superuser or, to give all of the dump the collation of this cluster, use --source-locale=%s"
              .formatted(
                  affectedDefinition, source.getSqlName(), failure.get(), current.getSqlName()));
    }
  }

  /** Undoes {@link #applyDefault}, unless another session has created an object meanwhile. */
  void revertDefault() throws SQLException {
    if (replacedDefault != null) {
      var _ = cluster.trySetDefault(replacedDefault);
    }
  }

  /** Returns the collation that a column without a COLLATE clause needs to keep its letters. */
  Optional<DefaultCollation> findColumnCollation() {
    return Optional.ofNullable(columnCollation);
  }

  /**
   * {@code hasNonAsciiText} is whether a text column of the dump may have a value outside ASCII.
   */
  void addRefusals(DumpReport report, boolean hasNonAsciiText) {
    if (findSourceDefault().isEmpty() && (hasNonAsciiText || affectedDefinition != null)) {
      report.addRefusal(
          "the dump does not name one locale, which decides the case of the letters outside ASCII; write it with pg_dump --create, or pass the database's lc_ctype, as in --source-locale=en_US.UTF-8 or --source-locale=C");
    }
    if (hasNonAsciiText && hasOnlyAsciiLetters() && !options.acceptsUtf8Text) {
      report.addRefusal(
          "the database has the encoding SQL_ASCII and text outside ASCII, in which PostgreSQL counts bytes as characters; to read that text as UTF-8, use --utf8-text");
    }
    if (!options.acceptsByteOrderText) {
      refuseOtherOrders(report);
    }
  }

  private void refuseOtherOrders(DumpReport report) {
    for (String encoding : encodings) {
      if (!TypeMapping.hasUtf8Order(encoding)) {
        report.addRefusal(
            "the database has the encoding %s, whose bytes sort differently from those of UTF-8; to compare and sort its text by the bytes of UTF-8, use --byte-order-text"
                .formatted(encoding));
      }
    }
    for (String locale :
        locales.isEmpty() && options.sourceLocale != null
            ? List.of(options.sourceLocale)
            : locales) {
      if (!TypeMapping.isSupportedCollation(locale) && !TypeMapping.isUnicodeCollation(locale)) {
        report.addRefusal(
            "the database has the default collation \"%s\", which is not supported; to compare and sort its text by bytes, use --byte-order-text. Its letters keep their case"
                .formatted(locale));
      }
    }
  }

  /**
   * Tells the user how the text of the imported tables behaves, unless it does as in the source.
   */
  void printDifferences() throws SQLException {
    String current = cluster.readDefault().getSqlName();
    if (columnCollation != null) {
      System.out.printf(
          "The text columns have the collation \"%s\". The cluster was not empty and keeps the default \"%s\", which literals and text from json, jsonb and enums have.%n",
          columnCollation.getSqlName(), current);
    } else if (findSourceDefault().isEmpty()) {
      System.out.printf(
          "Text compares, sorts and changes case as under the collation \"%s\", whatever the default collation of the dumped database was. To have that checked, use pg_dump --create.%n",
          current);
    }
  }
}

package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.client.SqlText.unquoteName;
import static dev.convoy.cli.transfer.dump.DumpSyntax.NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.compilePattern;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Follows the commands and settings of a dump that decide what its later statements mean. */
final class DumpSession {
  /** The schema in which a relation was, and its database if the dump names one. */
  record Namespace(String database, String schema) {
    @Override
    public String toString() {
      return "schema " + schema + (database.isEmpty() ? "" : " of database " + database);
    }
  }

  private static final Pattern CONNECT = compilePattern("\\\\c(?:onnect)?\\s+(.*)");
  private static final Pattern SET =
      compilePattern("(?i)SET\\s+(\\w+)\\s*(?:=|TO\\s)\\s*'?(.*?)'?");
  private static final Pattern IGNORED =
      compilePattern("\\\\(un)?restrict .*|SET SESSION AUTHORIZATION .*");

  private String database = "";
  private String defaultSchema = "public";
  private String encoding = "UTF8";
  private boolean hasStandardStrings = true;
  private boolean hasEmptySearchPath;

  /** Returns whether a call without a schema is built in, outside quoted bodies. */
  boolean hasEmptySearchPath() {
    return hasEmptySearchPath;
  }

  /** Returns false if {@code sql} does not concern the session. */
  boolean applyStatement(String sql) {
    if (sql.equals("SELECT pg_catalog.set_config('search_path', '', false)")) {
      hasEmptySearchPath = true;
      return true;
    }
    Matcher matcher = CONNECT.matcher(sql);
    if (matcher.matches()) {
      database = matcher.group(1);
      return true;
    }
    if (matcher.usePattern(SET).matches()) {
      applySetting(matcher.group(1).toLowerCase(Locale.ROOT), matcher.group(2));
      return true;
    }
    if (sql.matches("(?is)SET\\s+TIME\\s+ZONE.*")) {
      throw createUnsupportedSetting("TIME ZONE");
    }
    return matcher.usePattern(IGNORED).matches();
  }

  private void applySetting(String name, String value) {
    switch (name) {
      case "standard_conforming_strings" -> hasStandardStrings = value.matches("(?i)on|true");
      case "client_encoding" -> encoding = value.matches("(?i)utf-?8|sql_ascii") ? encoding : value;
      case "search_path" -> {
        hasEmptySearchPath = value.isEmpty();
        Matcher schema = Pattern.compile(NAME).matcher(value);
        defaultSchema = schema.lookingAt() ? unquoteName(schema.group()) : "public";
      }
      case "timezone", "datestyle", "intervalstyle", "array_nulls" ->
          throw createUnsupportedSetting(name);
      default -> {}
    }
  }

  private static IllegalArgumentException createUnsupportedSetting(String name) {
    return new IllegalArgumentException(
        "SET "
            + name
            + " would change how values are read, and pg_dump does not write it; remove it");
  }

  /** {@code schema} is the name as it is written, or null for an unqualified relation. */
  Namespace getNamespace(@Nullable String schema) {
    return new Namespace(database, schema == null ? defaultSchema : unquoteName(schema));
  }

  /** Refuses a statement whose literals the server would read otherwise than they were meant. */
  void checkLiterals(String sql) {
    if (!hasStandardStrings && sql.contains("\\")) {
      throw new IllegalArgumentException(
          "the dump has backslashes and standard_conforming_strings = off; write it again with PGOPTIONS='-c standard_conforming_strings=on'");
    }
  }

  void checkEncoding(boolean isAscii) {
    if (!isAscii && !encoding.equals("UTF8")) {
      throw new IllegalArgumentException(
          "the dump has the encoding " + encoding + "; write it with pg_dump --encoding=UTF8");
    }
  }
}

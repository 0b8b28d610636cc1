package dev.convoy.parser;

import dev.convoy.types.SqlException;
import java.util.List;

/** Parses PostgreSQL-dialect SQL. */
@SuppressWarnings("DoNotCallSuggester")
public final class SqlParser {
  private SqlParser() {}

  /** Parses statements separated by semicolons; empty ones are skipped. */
  public static List<ParsedStatement> parseStatements(String sql) {
    throw SqlException.createUnsupported("parsing");
  }
}

package dev.convoy.parser;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/**
 * Classifies text that the grammar rejects: PostgreSQL syntax that is not implemented (0A000), or a
 * syntax error (42601).
 */
final class SyntaxErrors {
  private static final int COMMAND_WORD_COUNT = 5;
  private static final Pattern UNSUPPORTED_COMMAND =
      Pattern.compile(
          "(?:(?:CREATE|ALTER|DROP)(?: OR REPLACE)?(?: GLOBAL| LOCAL| TRUSTED| PROCEDURAL| CONSTRAINT)*"
              + " (?:(?:TEMP|TEMPORARY|RECURSIVE|FOREIGN|DEFAULT) \\w+"
              + "|AGGREGATE|CAST|COLLATION|DATABASE|DOMAIN|EXTENSION|FUNCTION|GROUP|INDEX|OPERATOR|PROCEDURE|PUBLICATION"
              + "|ACCESS METHOD|CONVERSION|EVENT TRIGGER|LANGUAGE|LARGE OBJECT|TRANSFORM|ROUTINE|TEXT SEARCH|USER MAPPING"
              + "|RULE|SERVER|STATISTICS|SYSTEM|TABLESPACE|TRIGGER|TYPE)"
              + "|ALTER SUBSCRIPTION \\S+ (?:ADD|DROP|OWNER|RENAME|SKIP)"
              + "|ALTER VIEW|CALL|CHECKPOINT|CLUSTER|COMMENT ON (?!TABLE|VIEW|MATERIALIZED|SCHEMA|INDEX|COLUMN)\\w+|DO|LISTEN|LOAD|NOTIFY|ALTER MATERIALIZED VIEW|REINDEX|SECURITY LABEL"
              + "|IMPORT FOREIGN SCHEMA|PREPARE TRANSACTION|(?:COMMIT|END|ROLLBACK|ABORT)(?: WORK| TRANSACTION)? (?:PREPARED|AND (?:NO )?CHAIN)"
              + "|SET (?:LOCAL |SESSION )?(?:XML OPTION|NAMES|SCHEMA|TIME ZONE INTERVAL|CONSTRAINTS|SESSION AUTHORIZATION|TRANSACTION SNAPSHOT)"
              + "|(?:FETCH|MOVE) (?:PRIOR|FIRST|LAST|ABSOLUTE|RELATIVE|BACKWARD))\\b");

  private static final Pattern UNSUPPORTED_ACCESS_CLAUSE =
      Pattern.compile(
          "\\b(?:(?:GRANT|ADMIN) OPTION|GRANTED BY|RENAME TO"
              + "|ON (?:ALL )?(?:SEQUENCES(?= TO| FROM)|FUNCTION|PROCEDURE|ROUTINE|TYPE|DOMAIN|LANGUAGE|TABLESPACE|FOREIGN|LARGE OBJECT|PARAMETER)S?)\\b");

  /** By the word at which parsing stops, or that word and the one before it. */
  private static final Map<String, String> UNSUPPORTED_CLAUSES =
      Map.ofEntries(
          Map.entry("REFERENCES", "a foreign key without NOT ENFORCED"),
          Map.entry("FOREIGN", "a foreign key without NOT ENFORCED"),
          Map.entry(") PARTITION", "table partitioning"),
          Map.entry("INHERITS", "table inheritance"),
          Map.entry("VARIADIC", "VARIADIC"),
          Map.entry("FOR", "a locking clause (FOR UPDATE, FOR SHARE)"),
          Map.entry("INTO", "SELECT INTO"),
          Map.entry("ROWS FROM", "ROWS FROM"),
          Map.entry("] [", "a multidimensional array"),
          Map.entry(". *", "expansion of a composite value"),
          Map.entry("DEFERRABLE", "a DEFERRABLE constraint"),
          Map.entry("[ [", "a multidimensional array"),
          Map.entry("CURSOR WITH", "a cursor WITH HOLD"),
          Map.entry("BINARY", "a BINARY cursor"),
          Map.entry("INSENSITIVE", "an INSENSITIVE cursor"),
          Map.entry("ASENSITIVE", "an ASENSITIVE cursor"),
          Map.entry("ONLY (", "ONLY with parentheses"),
          Map.entry("AS EXECUTE", "CREATE TABLE AS EXECUTE"),
          Map.entry("SCROLL", "a SCROLL cursor"));

  private SyntaxErrors() {}

  static SqlException createFailure(List<CommonToken> tokens, Token offendingToken) {
    String command =
        tokens.stream()
            .limit(COMMAND_WORD_COUNT)
            .map(SyntaxErrors::getWord)
            .collect(Collectors.joining(" "));
    Matcher matcher = UNSUPPORTED_COMMAND.matcher(command);
    if (matcher.lookingAt()) {
      return SqlException.createUnsupported(matcher.group());
    }
    if (command.matches("(GRANT|REVOKE|(CREATE|ALTER) (ROLE|USER)) .*")) {
      Matcher clause =
          UNSUPPORTED_ACCESS_CLAUSE.matcher(
              tokens.stream()
                  .map(SyntaxErrors::getWord)
                  .filter(word -> word.matches("\\w+"))
                  .collect(Collectors.joining(" ")));
      if (clause.find()) {
        return SqlException.createUnsupported(
            getWord(tokens.getFirst()) + " ... " + clause.group());
      }
    }
    if (offendingToken.getType() == Token.EOF) {
      return new SqlException(SqlState.SYNTAX_ERROR, "syntax error at end of input");
    }
    int index = offendingToken.getTokenIndex();
    String word = getWord(offendingToken);
    Optional<String> construct = UnsupportedClauses.findConstruct(tokens, index);
    if (construct.isPresent()) {
      return SqlException.createUnsupported(construct.get());
    }
    String clause =
        index == 0
            ? null
            : UNSUPPORTED_CLAUSES.getOrDefault(
                getWord(tokens.get(index - 1)) + " " + word, UNSUPPORTED_CLAUSES.get(word));
    if (clause != null) {
      return SqlException.createUnsupported(clause);
    }

    return new SqlException(
        SqlState.SYNTAX_ERROR,
        switch (word) {
          case "'" -> "unterminated quoted string";
          case "\"" -> "unterminated or zero-length quoted identifier";
          default -> "syntax error at or near \"" + offendingToken.getText() + "\"";
        });
  }

  private static String getWord(Token token) {
    return token.getText().toUpperCase(Locale.ROOT);
  }
}

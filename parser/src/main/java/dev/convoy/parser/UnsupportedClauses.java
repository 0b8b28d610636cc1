package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresLexer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CommonToken;

/**
 * Recognizes unimplemented PostgreSQL syntax by the words around the token at which parsing stops.
 */
final class UnsupportedClauses {
  private static final int CONTEXT_WORD_COUNT = 10;

  /**
   * {@code pattern} is searched in the first words of the statement and those around the token,
   * which has the prefix {@code @}.
   */
  private record Rule(Pattern pattern, String description) {
    Rule(String pattern, String description) {
      this(Pattern.compile(".*" + pattern + ".*", Pattern.DOTALL), description);
    }
  }

  private static final List<Rule> RULES =
      List.of(
          new Rule(
              "ALTER TABLE .* @(SET|RESET|OWNER|TYPE|DATA|CONSTRAINT|INHERIT|ENABLE|DISABLE|ATTACH|DETACH|CLUSTER"
                  + "|REPLICA|VALIDATE|CASCADE|FORCE|NO \\w+|STATISTICS|STORAGE|COMPRESSION|ADD GENERATED|IDENTITY|EXPRESSION) ",
              "ALTER TABLE ... $1"),
          new Rule("@\\( (?:INSERT|UPDATE|DELETE) ", "a data-modifying statement in WITH or COPY"),
          new Rule("TABLE .* EXCLUDE @(?:\\(|USING) ", "an exclusion constraint"),
          new Rule(
              "CREATE .* @(TABLESPACE|USING|WITHOUT OIDS|COMPRESSION|INCLUDE|INITIALLY|PARTITION OF) ",
              "CREATE ... $1"),
          new Rule("VIEW .*@WITH (?:\\(|(?:LOCAL |CASCADED )?CHECK) ", "a view option"),
          new Rule(" (BIT|NATIONAL|NCHAR) @(VARYING|CHARACTER|CHAR) ", "the type $1 $2"),
          new Rule(
              " (?:YEAR|DAY|HOUR|MINUTE) @TO (?:MONTH|HOUR|MINUTE|SECOND) ",
              "an interval with a range of fields"),
          new Rule(
              " (INTERVAL|TIME|TIMESTAMP|TIMESTAMPTZ|NUMERIC|CHAR|VARCHAR) \\( \\d+ \\) @'",
              "a $1 literal with a precision"),
          new Rule(" (CURRENT_TIME|LOCALTIME) @\\( \\d", "$1 with a precision"),
          new Rule("@OVERRIDING (?:SYSTEM|USER) ", "OVERRIDING"),
          new Rule("CONFLICT \\( [^()]*\\) @WHERE ", "ON CONFLICT with an index predicate"),
          new Rule("(?:INSERT|UPDATE) .* @\\[ ", "assignment to an array element"),
          new Rule("WITH RECURSIVE .* @(?:SEARCH|CYCLE) ", "SEARCH or CYCLE in WITH RECURSIVE"),
          new Rule(" IS (?:NOT )?@(NORMALIZED|NFK?[CD]|DOCUMENT) ", "IS $1"),
          new Rule(" (XML[A-Z]+) \\( .*@", "$1"),
          new Rule("@: = ", "a named argument"),
          new Rule("~ @[<>]=? ~ ", "a pattern-ordering operator"),
          new Rule("\\) (?:AS )?\\w+ \\( \\w+ @\\w+ [,)(]", "a column definition list"),
          new Rule("COPY .* @(WHERE|PROGRAM) ", "COPY ... $1"),
          new Rule("(?:FETCH|MOVE) .*@- \\d", "a backward scan"),
          new Rule("WHERE CURRENT @OF ", "WHERE CURRENT OF"),
          new Rule("CREATE (?:ROLE|USER|GROUP) .* @(ROLE|USER) ", "CREATE ROLE ... $1"));

  private UnsupportedClauses() {}

  /** Returns the name of the construct at the token with {@code offendingIndex}. */
  static Optional<String> findConstruct(List<CommonToken> tokens, int offendingIndex) {
    String context =
        IntStream.range(0, tokens.size())
            .filter(
                index ->
                    index < CONTEXT_WORD_COUNT
                        || Math.abs(index - offendingIndex) <= CONTEXT_WORD_COUNT)
            .mapToObj(
                index -> (index == offendingIndex ? "@" : "") + abbreviateToken(tokens.get(index)))
            .collect(Collectors.joining(" ", " ", " "));
    return RULES.stream()
        .filter(rule -> rule.pattern().matcher(context).matches())
        .findFirst()
        .map(rule -> rule.pattern().matcher(context).replaceFirst(rule.description()));
  }

  private static String abbreviateToken(CommonToken token) {
    return switch (token.getType()) {
      case PostgresLexer.STRING, PostgresLexer.ESCAPE_STRING, PostgresLexer.DOLLAR_STRING -> "'";
      case PostgresLexer.QUOTED_IDENTIFIER -> "name";
      default -> token.getText().toUpperCase(Locale.ROOT);
    };
  }
}

package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresLexer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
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
              "ALTER TABLE .* @(SET|RESET|OWNER|CONSTRAINT|INHERIT|ENABLE|DISABLE|ATTACH|DETACH|CLUSTER|OPTIONS|OF|NOT OF"
                  + "|REPLICA|CASCADE|FORCE|NO \\w+|STATISTICS|STORAGE|COMPRESSION|EXPRESSION|USING INDEX|INCLUDE) ",
              "ALTER TABLE ... $1"),
          new Rule(
              "ALTER TABLE .* (ENABLE|DISABLE) @(?:TRIGGER|RULE|REPLICA|ALWAYS) ",
              "ALTER TABLE ... $1"),
          new Rule(
              "ALTER TABLE .* SET @(WITHOUT|(?:UN)?LOGGED|TABLESPACE|ACCESS METHOD) ",
              "ALTER TABLE ... SET $1"),
          new Rule("ALTER TABLE @ALL IN ", "ALTER TABLE ALL IN TABLESPACE"),
          new Rule("ALTER TABLE .* SET @\\( ", "a column option"),
          new Rule("REVOKE .* @(CASCADE|RESTRICT) ", "REVOKE of a role with $1"),
          new Rule("TRUNCATE .* , @ONLY ", "ONLY before a further table"),
          new Rule("(?:\\]|\\) \\. \\w+) @\\. \\w", "a field of a composite value"),
          new Rule("(?:PRIMARY KEY|UNIQUE) (?:\\( [^()]*\\) )?@WITH \\( ", "an option of a key"),
          new Rule(" NULLS @NOT DISTINCT ", "NULLS NOT DISTINCT"),
          new Rule("INITIALLY @DEFERRED ", "a DEFERRABLE constraint"),
          new Rule(" TOAST @\\. ", "a TOAST option"),
          new Rule(
              "@\\( (?:INSERT|UPDATE|DELETE|MERGE) ", "a data-modifying statement in WITH or COPY"),
          new Rule(
              "\\( WITH .*\\) @(?:INSERT|UPDATE|DELETE) ",
              "a data-modifying statement in WITH or COPY"),
          new Rule("TABLE .* @?EXCLUDE @?(?:\\(|USING) ", "an exclusion constraint"),
          new Rule(
              "CREATE .* @(TABLESPACE|USING|WITHOUT OIDS|COMPRESSION|INCLUDE|INITIALLY|PARTITION OF|OF|NULLS (?:NOT )?DISTINCT) ",
              "CREATE ... $1"),
          new Rule("CREATE SCHEMA .*@(CREATE|GRANT) ", "$1 inside CREATE SCHEMA"),
          new Rule("VIEW .*@WITH (?:\\(|(?:LOCAL |CASCADED )?CHECK) ", "a view option"),
          new Rule(" (BIT|NATIONAL|NCHAR) @?(VARYING|CHARACTER|CHAR) ", "the type $1 $2"),
          new Rule(
              " (?:YEAR|DAY|HOUR|MINUTE) @TO (?:MONTH|HOUR|MINUTE|SECOND) ",
              "an interval with a range of fields"),
          new Rule("INTERVAL .*SECOND @\\( \\d", "an interval with a precision"),
          new Rule(" (\\w+) \\( \\d+ (?:, \\d+ )?\\) @'", "a $1 literal with a precision"),
          new Rule(" (CURRENT_TIME) @\\( \\d", "$1 with a precision"),
          new Rule("GENERATED ALWAYS AS @\\( ", "a generated column"),
          new Rule("CONFLICT \\( [^()]*\\) @WHERE ", "ON CONFLICT with an index predicate"),
          new Rule(
              "ON CONFLICT \\( (?:\\w+ , )*(?:@\\(|\\w+ @[\\w(])",
              "ON CONFLICT with an expression, collation or operator class"),
          new Rule("(?:INSERT|UPDATE) .* @\\[ ", "assignment to an array element"),
          new Rule("(?:INSERT|UPDATE) .* \\w+ @\\. \\w+ ", "assignment to a field"),
          new Rule(
              "\\) @(SEARCH (?:DEPTH|BREADTH) FIRST|CYCLE(?= [\\w ,]+ SET )) ",
              "$1 in WITH RECURSIVE"),
          new Rule(
              " (?:FROM|JOIN|TABLE|UPDATE|TRUNCATE) (?:\\w+ \\. )?\\w+ @\\* ",
              "* after a table name"),
          new Rule(
              " (?:FROM|JOIN|LATERAL|,) @(CAST(?= \\()|CURRENT_\\w+|LOCALTIME\\w*) ", "$1 in FROM"),
          new Rule(" IS (?:NOT )?@(NORMALIZED|NFK?[CD]|DOCUMENT) ", "IS $1"),
          new Rule(" (XML[A-Z]+|TREAT) \\( .*@", "$1"),
          new Rule("SUBSTRING \\( .* SIMILAR @", "SUBSTRING with SIMILAR"),
          new Rule("(?:SELECT|WHERE|[,(]) OPERATOR @\\( ", "OPERATOR() as a prefix operator"),
          new Rule("\\) (?:AS )?\\w+ \\( \\w+ @\\w+ [\\w,)(\\[]", "a column definition list"),
          new Rule("\\) AS @\\( \\w+ \\w+ ", "a column definition list"),
          new Rule("COPY .* @(WHERE|PROGRAM|USING DELIMITERS|DELIMITERS) ", "COPY ... $1"),
          new Rule("(?:FETCH|MOVE) .*@- \\d", "a backward scan"),
          new Rule("WHERE CURRENT @OF ", "WHERE CURRENT OF"),
          new Rule("SET .* @FROM CURRENT ", "SET ... FROM CURRENT"),
          new Rule(
              "CREATE (?:ROLE|USER|GROUP) .* (?:@(ROLE|USER) |(SYSID|ADMIN) (?:\\w+ )?@)",
              "CREATE ROLE ... $1$2"));

  /** PostgreSQL's operators that the lexer splits into several tokens. */
  private static final Set<String> SPLIT_OPERATORS =
      Set.of("!! &< &<| &> |&> *< *<= *<> *= *> *>= <<= >>= <^ >^ ~= ~<~ ~<=~ ~>~ ~>=~".split(" "));

  private static final Pattern OPERATOR = Pattern.compile("[!&|<>=*^~]+");

  private UnsupportedClauses() {}

  /** Returns the name of the construct at the token with {@code offendingIndex}. */
  static Optional<String> findConstruct(List<CommonToken> tokens, int offendingIndex) {
    String operator = joinOperator(tokens, offendingIndex);
    if (SPLIT_OPERATORS.contains(operator)) {
      return Optional.of("the operator " + operator);
    }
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

  /** Returns the text of the operator tokens around {@code index} that no space separates. */
  private static String joinOperator(List<CommonToken> tokens, int index) {
    IntPredicate continuesOperator =
        next ->
            next > 0
                && next < tokens.size()
                && tokens.get(next - 1).getStopIndex() + 1 == tokens.get(next).getStartIndex()
                && OPERATOR
                    .matcher(tokens.get(next - 1).getText() + tokens.get(next).getText())
                    .matches();
    int start = index;
    while (continuesOperator.test(start)) {
      start--;
    }
    int end = index + 1;
    while (continuesOperator.test(end)) {
      end++;
    }
    return tokens.subList(start, end).stream()
        .map(CommonToken::getText)
        .collect(Collectors.joining());
  }

  private static String abbreviateToken(CommonToken token) {
    return switch (token.getType()) {
      case PostgresLexer.STRING, PostgresLexer.ESCAPE_STRING, PostgresLexer.DOLLAR_STRING -> "'";
      case PostgresLexer.QUOTED_IDENTIFIER -> "name";
      default -> token.getText().toUpperCase(Locale.ROOT);
    };
  }
}

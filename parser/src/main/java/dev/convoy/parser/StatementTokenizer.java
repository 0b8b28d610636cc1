package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresLexer;
import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/**
 * Splits SQL text into the tokens of each statement, and does the lexical work that a regular
 * grammar cannot.
 */
final class StatementTokenizer {
  private static final Set<Integer> QUERY_START_TYPES =
      Set.of(PostgresLexer.SELECT, PostgresLexer.WITH, PostgresLexer.TABLE);
  private static final Set<Integer> QUERY_CONTINUATION_TYPES =
      Set.of(
          PostgresLexer.UNION,
          PostgresLexer.INTERSECT,
          PostgresLexer.EXCEPT,
          PostgresLexer.ORDER,
          PostgresLexer.LIMIT,
          PostgresLexer.OFFSET,
          PostgresLexer.FETCH,
          PostgresLexer.CLOSE_PAREN);

  private static final int TOKENS_PER_CHECKPOINT = 256;

  private final CharStream input;
  private final PostgresLexer lexer;
  private int tokenCount;

  StatementTokenizer(String sql) {
    input = CharStreams.fromString(sql);
    lexer = new PostgresLexer(input);
  }

  /** Returns the tokens of the next non-empty statement, or none at the end of the input. */
  List<CommonToken> readStatement() {
    List<CommonToken> tokens = new ArrayList<>();
    for (CommonToken token = readToken(); token.getType() != Token.EOF; token = readToken()) {
      if (token.getType() != PostgresLexer.SEMICOLON || isInFunctionBody(tokens)) {
        tokens.add(token);
        addLiteralList(tokens);
      } else if (!tokens.isEmpty()) {
        break;
      }
    }
    markQueryParentheses(tokens);
    return tokens;
  }

  /** Returns each reference to a parameter, also those in a list of literals. */
  List<CommonToken> readParameters() {
    return Stream.generate(this::readToken)
        .takeWhile(token -> token.getType() != Token.EOF)
        .filter(token -> token.getType() == PostgresLexer.PARAMETER)
        .toList();
  }

  /** Returns whether {@code tokens} end between BEGIN ATOMIC and its END. */
  private static boolean isInFunctionBody(List<CommonToken> tokens) {
    if (getType(tokens, 0) != PostgresLexer.CREATE) {
      return false;
    }
    for (int index = tokens.size() - 1; index > 0; index--) {
      if (getType(tokens, index) == PostgresLexer.SEMICOLON
          || (getType(tokens, index) == PostgresLexer.ATOMIC
              && getType(tokens, index - 1) == PostgresLexer.BEGIN)) {
        return getType(tokens, index + 1) != PostgresLexer.END;
      }
    }
    return false;
  }

  private void addLiteralList(List<CommonToken> tokens) {
    int lastIndex = tokens.size() - 1;
    boolean isValues = getType(tokens, lastIndex) == PostgresLexer.VALUES;
    boolean isInList =
        getType(tokens, lastIndex) == PostgresLexer.OPEN
            && getType(tokens, lastIndex - 1) == PostgresLexer.IN;
    if ((isValues || isInList)
        && getType(tokens, lastIndex - (isValues ? 1 : 2)) != PostgresLexer.DOT) {
      LiteralListScanner.ListToken list = LiteralListScanner.tryScan(lexer, isValues);
      if (list != null) {
        tokens.add(list);
        tokenCount += list.tokenCount;
      }
    }
  }

  private CommonToken readToken() {
    if (tokenCount % TOKENS_PER_CHECKPOINT == 0) {
      Cancellation.checkCancellation();
    }
    CommonToken token = (CommonToken) lexer.nextToken();
    while (token.getType() == PostgresLexer.BLOCK_COMMENT) {
      skipBlockComment();
      token = (CommonToken) lexer.nextToken();
    }
    if (token.getType() == PostgresLexer.UNSUPPORTED_QUOTE) {
      throw SqlException.createUnsupported(
          "the string prefix " + token.getText().replaceAll("['\"]", "").toUpperCase(Locale.ROOT));
    }
    if (token.getType() == PostgresLexer.DOLLAR_STRING) {
      int[] delimiter = token.getText().codePoints().toArray();
      while (!skipIfPresent(delimiter)) {
        skipCharacter("dollar-quoted string");
      }
      token.setStopIndex(input.index() - 1);
    }
    if (++tokenCount > SqlParser.MAX_TOKEN_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "SQL text exceeds the limit of "
              + SqlParser.MAX_TOKEN_COUNT
              + " tokens; use COPY for bulk data");
    }
    return token;
  }

  private void skipBlockComment() {
    int depth = 1;
    while (depth > 0) {
      if (skipIfPresent('*', '/')) {
        depth--;
      } else if (skipIfPresent('/', '*')) {
        depth++;
      } else {
        skipCharacter("/* comment");
      }
    }
  }

  private boolean skipIfPresent(int... codePoints) {
    for (int index = 0; index < codePoints.length; index++) {
      if (input.LA(index + 1) != codePoints[index]) {
        return false;
      }
    }
    input.seek(input.index() + codePoints.length);
    return true;
  }

  private void skipCharacter(String enclosingConstruct) {
    if (input.LA(1) == CharStream.EOF) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unterminated " + enclosingConstruct);
    }
    input.consume();
  }

  /**
   * Retypes as QUERY_OPEN each parenthesis that is followed by a query key word, or by a
   * parenthesized query that is its whole content or continues as a query. Otherwise the parser
   * would read a whole subquery to classify {@code ((SELECT}.
   */
  private static void markQueryParentheses(List<CommonToken> tokens) {
    Deque<Integer> openIndexes = new ArrayDeque<>();
    for (int index = 0; index < tokens.size(); index++) {
      int type = tokens.get(index).getType();
      if (type == PostgresLexer.OPEN) {
        openIndexes.push(index);
        if (openIndexes.size() > NestingLimit.MAX_DEPTH) {
          throw NestingLimit.createFailure();
        }
        int nextType = getType(tokens, index + 1);
        if (QUERY_START_TYPES.contains(nextType)
            || (nextType == PostgresLexer.VALUES
                && (getType(tokens, index + 2) == PostgresLexer.OPEN
                    || getType(tokens, index + 2) == PostgresParser.LITERAL_LIST))) {
          tokens.get(index).setType(PostgresParser.QUERY_OPEN);
        }
      } else if (type == PostgresLexer.CLOSE_PAREN && !openIndexes.isEmpty()) {
        int openIndex = openIndexes.pop();
        if (getType(tokens, openIndex) == PostgresParser.QUERY_OPEN
            && getType(tokens, openIndex - 1) == PostgresLexer.OPEN
            && QUERY_CONTINUATION_TYPES.contains(getType(tokens, index + 1))) {
          tokens.get(openIndex - 1).setType(PostgresParser.QUERY_OPEN);
        }
      }
    }
  }

  private static int getType(List<CommonToken> tokens, int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index).getType() : Token.EOF;
  }
}

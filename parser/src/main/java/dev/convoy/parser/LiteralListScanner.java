package dev.convoy.parser;

import com.google.common.primitives.Ints;
import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.format.PostgresTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Lexer;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.misc.Pair;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/**
 * Reads a long VALUES or IN list of literals and parameters as one token, about twenty times faster
 * than the generated parser. It leaves every other spelling, and every error, to that parser.
 */
final class LiteralListScanner {
  /** The items of a list, and what the tokens that it replaces would have shown. */
  @SuppressWarnings("serial")
  static final class ListToken extends CommonToken {
    final List<Term> items = new ArrayList<>();
    final List<Integer> parameterNumbers = new ArrayList<>();
    int tokenCount;

    private ListToken(Lexer lexer, int startIndex) {
      super(
          new Pair<>(lexer, lexer.getInputStream()),
          PostgresParser.LITERAL_LIST,
          DEFAULT_CHANNEL,
          startIndex,
          startIndex);
    }
  }

  private static final int MIN_ITEM_COUNT = 4;
  private static final int ITEMS_PER_CHECKPOINT = 256;
  private static final int MAX_WORD_LENGTH = 15;

  private final CharStream input;
  private final ListToken list;
  private final Map<String, Optional<TypeName>> typesByName = new HashMap<>();

  private LiteralListScanner(Lexer lexer) {
    input = lexer.getInputStream();
    list = new ListToken(lexer, input.index());
  }

  /**
   * Reads the first rows after VALUES if {@code isValues}, and else all items after {@code IN (}.
   * Returns null, and consumes nothing, unless there are several.
   */
  static @Nullable ListToken tryScan(Lexer lexer, boolean isValues) {
    return new LiteralListScanner(lexer).scanItems(isValues);
  }

  static List<Term> getItems(TerminalNode node) {
    return List.copyOf(((ListToken) node.getSymbol()).items);
  }

  private @Nullable ListToken scanItems(boolean isValues) {
    int endIndex = input.index();
    boolean isComplete = true;
    do {
      int parameterCount = list.parameterNumbers.size();
      Term item = skipSymbol('(') ? readRow(isValues ? 1 : 2) : isValues ? null : readValue();
      if (item == null) {
        list.parameterNumbers.subList(parameterCount, list.parameterNumbers.size()).clear();
        isComplete = false;
        break;
      }
      list.items.add(item);
      endIndex = input.index();
      if (list.items.size() % ITEMS_PER_CHECKPOINT == 0) {
        Cancellation.checkCancellation();
      }
    } while (skipSymbol(','));
    boolean isAccepted =
        list.items.size() >= MIN_ITEM_COUNT && (isValues || (isComplete && skipSymbol(')')));
    input.seek(isAccepted ? endIndex : list.getStartIndex());
    list.setStopIndex(endIndex - 1);
    return isAccepted ? list : null;
  }

  private @Nullable Term readRow(int minFieldCount) {
    List<Term> fields = new ArrayList<>();
    do {
      Term field = readValue();
      if (field == null) {
        return null;
      }
      fields.add(field);
    } while (skipSymbol(','));
    return skipSymbol(')') && fields.size() >= minFieldCount
        ? new Term.Row(List.copyOf(fields))
        : null;
  }

  /** The caller checks that a comma or a parenthesis follows. */
  private @Nullable Term readValue() {
    Term literal = ++list.tokenCount > SqlParser.MAX_TOKEN_COUNT ? null : readLiteral();
    if (literal == null || input.LA(1) != ':' || input.LA(2) != ':') {
      return literal;
    }
    if (literal instanceof Term.NumberLiteral(String text) && text.startsWith("-")) {
      // A cast binds more tightly than a sign.
      return null;
    }
    input.seek(input.index() + 2);
    list.tokenCount += 2;
    return typesByName
        .computeIfAbsent(readWord(), LiteralListScanner::parseType)
        .map(type -> new Term.TypeCast(literal, type))
        .orElse(null);
  }

  /** Declines a user's type, whose name {@link NameQualifier} must find in the parse tree. */
  private static Optional<TypeName> parseType(String word) {
    try {
      return SqlParser.parseExpression("NULL::" + word) instanceof Term.TypeCast cast
              && PostgresTypes.findType(
                      ObjectKeys.getInternalTypeName(cast.type().name(), List.of()))
                  .isPresent()
          ? Optional.of(cast.type())
          : Optional.empty();
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private @Nullable Term readLiteral() {
    skipWhitespace();
    int first = input.LA(1);
    if (first == '\'') {
      return readString();
    }
    if (first == '-' || isDigit(first)) {
      return readNumber();
    }
    if (first == '$') {
      return readParameter();
    }
    return switch (readWord().toUpperCase(Locale.ROOT)) {
      case "NULL" -> new Term.NullLiteral();
      case "DEFAULT" -> new Term.DefaultValue();
      case "TRUE" -> new Term.BooleanLiteral(true);
      case "FALSE" -> new Term.BooleanLiteral(false);
      default -> null;
    };
  }

  private @Nullable Term readString() {
    int startIndex = input.index();
    boolean hasQuote = false;
    int length = 2;
    for (int character = input.LA(length);
        character != '\'' || input.LA(length + 1) == '\'';
        character = input.LA(++length)) {
      if (character == CharStream.EOF) {
        return null;
      }
      if (character == '\'') {
        hasQuote = true;
        length++;
      }
    }
    input.seek(startIndex + length);
    String text = input.getText(Interval.of(startIndex + 1, input.index() - 2));
    return new Term.StringLiteral(
        hasQuote ? text.replace("''", "'") : text, startIndex, input.index());
  }

  private @Nullable Term readNumber() {
    int startIndex = input.index();
    if (input.LA(1) == '-') {
      input.consume();
    }
    if (!skipDigits()) {
      return null;
    }
    if (input.LA(1) == '.') {
      input.consume();
      var _ = skipDigits();
    }
    if (input.LA(1) == 'e' || input.LA(1) == 'E') {
      input.seek(input.index() + (input.LA(2) == '+' || input.LA(2) == '-' ? 2 : 1));
      if (!skipDigits()) {
        return null;
      }
    }
    return new Term.NumberLiteral(getTextSince(startIndex));
  }

  private @Nullable Term readParameter() {
    input.consume();
    int startIndex = input.index();
    Integer number = skipDigits() ? Ints.tryParse(getTextSince(startIndex)) : null;
    if (number == null || number < 1 || number > TermBuilder.MAX_PARAMETER_NUMBER) {
      return null;
    }
    list.parameterNumbers.add(number);
    return new Term.Parameter(number);
  }

  private String readWord() {
    int startIndex = input.index();
    for (int character = input.LA(1);
        input.index() - startIndex < MAX_WORD_LENGTH
            && character < 0x80
            && Character.isLetterOrDigit(character);
        character = input.LA(1)) {
      input.consume();
    }
    return getTextSince(startIndex);
  }

  private String getTextSince(int startIndex) {
    return input.getText(Interval.of(startIndex, input.index() - 1));
  }

  private boolean skipDigits() {
    int startIndex = input.index();
    while (isDigit(input.LA(1))) {
      input.consume();
    }
    return input.index() > startIndex;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private boolean skipSymbol(char symbol) {
    skipWhitespace();
    if (input.LA(1) != symbol) {
      return false;
    }
    input.consume();
    list.tokenCount++;
    return true;
  }

  private void skipWhitespace() {
    for (int character = input.LA(1);
        character == ' ' || character == '\n' || character == '\t' || character == '\r';
        character = input.LA(1)) {
      input.consume();
    }
  }
}

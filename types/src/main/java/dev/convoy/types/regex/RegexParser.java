package dev.convoy.types.regex;

import static dev.convoy.types.regex.RegexScanner.END;
import static dev.convoy.types.regex.RegexScanner.createError;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.regex.RegexTerm.Alternation;
import dev.convoy.types.regex.RegexTerm.Anchor;
import dev.convoy.types.regex.RegexTerm.Assertion;
import dev.convoy.types.regex.RegexTerm.BackReference;
import dev.convoy.types.regex.RegexTerm.Characters;
import dev.convoy.types.regex.RegexTerm.Group;
import dev.convoy.types.regex.RegexTerm.Lookaround;
import dev.convoy.types.regex.RegexTerm.Preference;
import dev.convoy.types.regex.RegexTerm.Repetition;
import dev.convoy.types.regex.RegexTerm.Sequence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses one pattern. Raises 2201B. */
final class RegexParser {
  private static final int MAX_REPETITION_COUNT = 255;

  /** The automaton's own word anchors know only ASCII. */
  private static final Map<Anchor, String> WORD_ANCHORS =
      Map.of(
          Anchor.WORD_START,
          "(?<!\\w)(?=\\w)",
          Anchor.WORD_END,
          "(?<=\\w)(?!\\w)",
          Anchor.WORD_BOUNDARY,
          "\\m|\\M",
          Anchor.NO_WORD_BOUNDARY,
          "(?<=\\w)(?=\\w)|(?<!\\w)(?!\\w)");

  private final RegexScanner scanner;

  /** The groups by number, from 1; null until the group is closed. */
  private final List<@Nullable Group> groups = new ArrayList<>();

  private int lookaroundDepth;

  RegexParser(RegexScanner scanner) {
    this.scanner = scanner;
  }

  RegexTerm parsePattern() {
    if (scanner.isLiteral) {
      List<RegexTerm> characters = new ArrayList<>();
      while (scanner.peek(0) != END) {
        characters.add(createLiteral(scanner.read()));
      }
      return new Sequence(characters);
    }
    RegexTerm term = parseAlternation();
    if (scanner.peek(0) != END) {
      throw createError("parentheses () not balanced");
    }
    return term;
  }

  int getGroupCount() {
    return groups.size();
  }

  private RegexTerm parseAlternation() {
    List<RegexTerm> branches = new ArrayList<>();
    do {
      List<RegexTerm> terms = new ArrayList<>();
      for (scanner.skipComments();
          scanner.peek(0) != END && scanner.peek(0) != '|' && scanner.peek(0) != ')';
          scanner.skipComments()) {
        Cancellation.checkCancellation();
        Assertion assertion = tryParseAssertion();
        if (scanner.isUnicode
            && assertion instanceof Anchor anchor
            && WORD_ANCHORS.containsKey(anchor)) {
          terms.add(
              new RegexParser(new RegexScanner(Regex.UNICODE_PREFIX + WORD_ANCHORS.get(anchor), ""))
                  .parsePattern());
          continue;
        }
        terms.add(assertion != null ? assertion : parseQuantifier(parseAtom()));
      }
      branches.add(new Sequence(terms));
    } while (scanner.trySkip("|"));
    return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
  }

  private RegexTerm parseParenthesized() {
    RegexTerm term = parseAlternation();
    if (!scanner.trySkip(")")) {
      throw createError("parentheses () not balanced");
    }
    return term;
  }

  private @Nullable Assertion tryParseAssertion() {
    for (String opening :
        List.of(
            "^", "$", "\\A", "\\Z", "\\m", "[[:<:]]", "\\M", "[[:>:]]", "\\y", "\\Y", "(?=", "(?!",
            "(?<=", "(?<!")) {
      if (scanner.trySkip(opening)) {
        return switch (opening) {
          case "^" -> scanner.anchorsAtNewline ? Anchor.LINE_START : Anchor.TEXT_START;
          case "$" -> scanner.anchorsAtNewline ? Anchor.LINE_END : Anchor.TEXT_END;
          case "\\A" -> Anchor.TEXT_START;
          case "\\Z" -> Anchor.TEXT_END;
          case "\\m", "[[:<:]]" -> Anchor.WORD_START;
          case "\\M", "[[:>:]]" -> Anchor.WORD_END;
          case "\\y" -> Anchor.WORD_BOUNDARY;
          case "\\Y" -> Anchor.NO_WORD_BOUNDARY;
          default -> {
            lookaroundDepth++;
            RegexTerm term = parseParenthesized();
            lookaroundDepth--;
            yield new Lookaround(term, opening.contains("<"), opening.contains("!"));
          }
        };
      }
    }
    return null;
  }

  private RegexTerm parseAtom() {
    if ("*+?".indexOf(scanner.peek(0)) >= 0 || tryOpenBound()) {
      throw createError("quantifier operand invalid");
    }
    int codePoint = scanner.read();
    return switch (codePoint) {
      case '(' -> parseGroup();
      case '[' -> parseBrackets();
      case '.' -> createNegation(CodePointSet.EMPTY);
      case '\\' -> parseEscape();
      default -> createLiteral(codePoint);
    };
  }

  private RegexTerm parseGroup() {
    if (scanner.trySkip("?:") || lookaroundDepth > 0) {
      return parseParenthesized();
    }
    groups.add(null);
    int number = groups.size();
    Group group = new Group(parseParenthesized(), number);
    groups.set(number - 1, group);
    return group;
  }

  private RegexTerm parseEscape() {
    if (scanner.isAtDigit(10) && scanner.peek(0) != '0') {
      int start = scanner.getIndex();
      int number = scanner.readNumber(10, 1, 9);
      if (number < 10 || number <= groups.size()) {
        Group group =
            number <= groups.size() && lookaroundDepth == 0 ? groups.get(number - 1) : null;
        if (group == null) {
          throw createError("invalid backreference number " + number);
        }
        if (scanner.isUnicode && scanner.ignoresCase) {
          throw SqlException.createUnsupported(
              "a case-insensitive back reference under the collation C.utf8");
        }
        return new BackReference(group);
      }
      scanner.setIndex(start);
    }
    CodePointSet members = scanner.tryReadClassEscape();
    return members != null ? new Characters(members) : createLiteral(scanner.readCharacterEscape());
  }

  /** A brace starts a bound only before a digit. */
  private boolean tryOpenBound() {
    int start = scanner.getIndex();
    if (scanner.trySkip("{")) {
      scanner.skipSpace();
      if (scanner.isAtDigit(10)) {
        return true;
      }
    }
    scanner.setIndex(start);
    return false;
  }

  private RegexTerm parseQuantifier(RegexTerm atom) {
    scanner.skipComments();
    if ("*+?".indexOf(scanner.peek(0)) >= 0) {
      int symbol = scanner.read();
      return new Repetition(
          atom, symbol == '+' ? 1 : 0, symbol == '?' ? 1 : RegexTerm.UNBOUNDED, parsePreference());
    }
    if (!tryOpenBound()) {
      return atom;
    }
    int minCount = parseCount();
    boolean isRange = scanner.trySkip(",");
    scanner.skipSpace();
    int maxCount = !isRange ? minCount : scanner.isAtDigit(10) ? parseCount() : RegexTerm.UNBOUNDED;
    if (minCount > maxCount || !scanner.trySkip("}")) {
      throw createError("invalid repetition count(s)");
    }
    Preference preference = parsePreference();
    return new Repetition(atom, minCount, maxCount, isRange ? preference : Preference.NONE);
  }

  private int parseCount() {
    int count = 0;
    for (; scanner.isAtDigit(10); scanner.skipSpace()) {
      count = count * 10 + scanner.read() - '0';
      if (count > MAX_REPETITION_COUNT) {
        throw createError("a repetition count exceeds " + MAX_REPETITION_COUNT);
      }
    }
    return count;
  }

  private Preference parsePreference() {
    return scanner.trySkip("?") ? Preference.SHORTEST : Preference.LONGEST;
  }

  private RegexTerm parseBrackets() {
    boolean isNegated = scanner.trySkip("^");
    CodePointSet members = parseBracketItem();
    while (!scanner.trySkip("]")) {
      Cancellation.checkCancellation();
      if (isAtRangeOperator()) {
        throw createError("invalid character range");
      }
      members = members.union(parseBracketItem());
    }
    return isNegated
        ? createNegation(applyCaseOption(members))
        : new Characters(applyCaseOption(members));
  }

  private boolean isAtRangeOperator() {
    return scanner.peek(0) == '-' && scanner.peek(1) != ']';
  }

  private CodePointSet parseBracketItem() {
    CodePointSet members = tryParseBracketClass();
    if (members != null) {
      return members;
    }
    int first = parseBracketCharacter();
    if (!isAtRangeOperator()) {
      return CodePointSet.createRange(first, first);
    }
    scanner.read();
    int last = tryParseBracketClass() == null ? parseBracketCharacter() : END;
    if (last < first) {
      throw createError("invalid character range");
    }
    return CodePointSet.createRange(first, last);
  }

  private @Nullable CodePointSet tryParseBracketClass() {
    if (scanner.trySkip("[:")) {
      return CodePointSet.createClass(scanner.readName(":]"), scanner.isUnicode);
    }
    if (scanner.trySkip("[=")) {
      int codePoint = parseCollatingElement("=]");
      return CodePointSet.createRange(codePoint, codePoint);
    }
    int start = scanner.getIndex();
    CodePointSet members = scanner.trySkip("\\") ? scanner.tryReadClassEscape() : null;
    if (members == null) {
      scanner.setIndex(start);
    }
    return members;
  }

  private int parseBracketCharacter() {
    if (scanner.peek(0) == END) {
      throw createError("brackets [] not balanced");
    }
    if (scanner.trySkip("[.")) {
      return parseCollatingElement(".]");
    }
    return scanner.trySkip("\\") ? scanner.readCharacterEscape() : scanner.read();
  }

  private int parseCollatingElement(String terminator) {
    String name = scanner.readName(terminator);
    if (name.isEmpty()) {
      throw createError("invalid collating element");
    }
    if (name.codePointCount(0, name.length()) > 1) {
      throw SqlException.createUnsupported("the named collating element \"" + name + "\"");
    }
    return name.codePointAt(0);
  }

  private RegexTerm createLiteral(int codePoint) {
    return new Characters(applyCaseOption(CodePointSet.createRange(codePoint, codePoint)));
  }

  private RegexTerm createNegation(CodePointSet members) {
    return new Characters(
        (scanner.excludesNewline ? members.union(CodePointSet.createRange('\n', '\n')) : members)
            .complement());
  }

  private CodePointSet applyCaseOption(CodePointSet members) {
    return scanner.ignoresCase ? members.addOtherCases(scanner.isUnicode) : members;
  }
}

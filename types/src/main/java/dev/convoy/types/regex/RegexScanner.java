package dev.convoy.types.regex;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import org.jspecify.annotations.Nullable;

/** A cursor over the text of a pattern, with the options that apply to it. */
final class RegexScanner {
  static final int END = -1;
  private static final int MAX_ESCAPED_CODE_POINT = 0x7FFF_FFFE;

  private final String pattern;
  private int index;
  final boolean isUnicode;
  boolean ignoresCase;
  boolean isLiteral;

  /** Whether {@code .} and negated brackets exclude the newline. */
  boolean excludesNewline;

  /** Whether {@code ^} and {@code $} also match at a newline. */
  boolean anchorsAtNewline;

  private boolean ignoresSpace;

  /**
   * Applies {@code flags}, then reads the pattern's own options. Raises 22023 for an unknown flag.
   */
  RegexScanner(String pattern, String flags) {
    this.pattern = pattern;
    isUnicode = trySkip(Regex.UNICODE_PREFIX);
    for (int flag : flags.codePoints().toArray()) {
      if (flag != 'g' && !tryApplyOption(flag)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid regular expression option: \"" + Character.toString(flag) + "\"");
      }
    }
    if (isLiteral && (ignoresSpace || excludesNewline || anchorsAtNewline)) {
      throw createError("option \"q\" excludes the options for spaces and newlines");
    }
    isLiteral = isLiteral || trySkip("***=");
    if (isLiteral) {
      return;
    }
    trySkip("***:");
    if (pattern.startsWith("(?", index) && CodePointSet.isLetter(peek(2))) {
      index += 2;
      while (!trySkip(")")) {
        if (!tryApplyOption(read())) {
          throw createError("invalid embedded option");
        }
      }
    }
  }

  private boolean tryApplyOption(int option) {
    switch (option) {
      case 'i', 'c' -> ignoresCase = option == 'i';
      case 'x', 't' -> ignoresSpace = option == 'x';
      case 'm', 'n', 'p', 'w', 's' -> {
        excludesNewline = option != 's' && option != 'w';
        anchorsAtNewline = option != 's' && option != 'p';
      }
      case 'q' -> isLiteral = true;
      case 'b', 'e' ->
          throw SqlException.createUnsupported(
              "the regular expression option \"" + (char) option + "\"");
      default -> {
        return false;
      }
    }
    return true;
  }

  static SqlException createError(String reason) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }

  /** Returns the code point {@code offset} chars ahead, or {@link #END}. */
  int peek(int offset) {
    return index + offset < pattern.length() ? pattern.codePointAt(index + offset) : END;
  }

  int read() {
    int codePoint = peek(0);
    index += codePoint == END ? 0 : Character.charCount(codePoint);
    return codePoint;
  }

  int getIndex() {
    return index;
  }

  void setIndex(int newIndex) {
    index = newIndex;
  }

  boolean trySkip(String text) {
    boolean isPresent = pattern.startsWith(text, index);
    index += isPresent ? text.length() : 0;
    return isPresent;
  }

  /** Skips white space and {@code #} comments, if option x is set. */
  void skipSpace() {
    for (boolean isComment = false; ignoresSpace && peek(0) != END; read()) {
      isComment = peek(0) == '#' || (isComment && peek(0) != '\n');
      if (!isComment && peek(0) != ' ' && (peek(0) < '\t' || peek(0) > '\r')) {
        return;
      }
    }
  }

  /** As {@link #skipSpace}, and skips {@code (?#...)} too. */
  void skipComments() {
    for (skipSpace(); trySkip("(?#"); skipSpace()) {
      int close = pattern.indexOf(')', index);
      index = close < 0 ? pattern.length() : close + 1;
    }
  }

  /** Reads a name inside brackets, and its {@code terminator}. */
  String readName(String terminator) {
    int end = pattern.indexOf(terminator, index);
    if (end < 0) {
      throw createError("brackets [] not balanced");
    }
    String name = pattern.substring(index, end);
    index = end + terminator.length();
    return name;
  }

  boolean isAtDigit(int radix) {
    return peek(0) < 0x80 && Character.digit(peek(0), radix) >= 0;
  }

  int readNumber(int radix, int minDigitCount, int maxDigitCount) {
    long value = 0;
    int digitCount = 0;
    for (;
        digitCount < maxDigitCount && isAtDigit(radix) && value <= MAX_ESCAPED_CODE_POINT;
        digitCount++) {
      value = value * radix + Character.digit(read(), radix);
    }
    if (digitCount < minDigitCount || value > MAX_ESCAPED_CODE_POINT) {
      throw createError("invalid number in an escape or a repetition count");
    }
    return (int) value;
  }

  /** Reads the letter of a class escape such as {@code \d}, if that is next. */
  @Nullable CodePointSet tryReadClassEscape() {
    String name =
        switch (peek(0)) {
          case 'd', 'D' -> "digit";
          case 's', 'S' -> "space";
          case 'w', 'W' -> "word";
          default -> null;
        };
    if (name == null) {
      return null;
    }
    CodePointSet members = CodePointSet.createClass(name, isUnicode);
    return Character.isUpperCase(read()) ? members.complement() : members;
  }

  /** Reads what follows the backslash of an escape that stands for one code point. */
  int readCharacterEscape() {
    if (isAtDigit(10)) {
      return readNumber(8, 1, peek(0) <= '3' ? 3 : 2);
    }
    int letter = read();
    int codePoint =
        switch (letter) {
          case 'a' -> 0x07;
          case 'b' -> '\b';
          case 'B' -> '\\';
          case 'c' -> peek(0) == END ? END : read() & 0x1F;
          case 'e' -> 0x1B;
          case 'f' -> '\f';
          case 'n' -> '\n';
          case 'r' -> '\r';
          case 't' -> '\t';
          case 'v' -> 0x0B;
          case 'u' -> readNumber(16, 4, 4);
          case 'U' -> readNumber(16, 8, 8);
          case 'x' -> readNumber(16, 1, 255);
          default -> CodePointSet.isLetter(letter) ? END : letter;
        };
    if (codePoint == END) {
      throw createError("invalid escape \\ sequence");
    }
    return codePoint;
  }
}

package dev.convoy.types.function;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** A PostgreSQL regular expression, translated to {@link Pattern}, with a bound on backtracking. */
final class Regex {
  private static final long MAX_STEP_COUNT = 200_000_000;

  /** The search for a longer match is quadratic, so it ends after this many steps on one text. */
  private static final long MAX_EXTENSION_STEP_COUNT = 1_000_000;

  /** Raises that limit, so that a long text with many short matches does not reach it. */
  private static final long EXTENSION_STEPS_PER_CHARACTER = 16;

  private static final Pattern BRACKET_ITEM = Pattern.compile("\\[:(\\w+):]|\\\\.|[\\[\\]&]");
  private static final Pattern TOKEN =
      Pattern.compile("\\[\\^?+]?+(?:\\[:\\w+:]|\\\\.|[^\\]])*+]|\\\\.|\\$|\\{(?!\\d)");

  private static final Pattern LAZY_QUANTIFIER = Pattern.compile("[*+?}]\\?");

  /** Counts the reads of a match, because a match cannot be interrupted otherwise. */
  private static final class BoundedText implements CharSequence {
    private final String text;
    private long stepCount;

    BoundedText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (++stepCount > MAX_STEP_COUNT) {
        throw createTooComplex();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private final Pattern pattern;

  /**
   * Java takes the first alternative that matches, where PostgreSQL takes the longest unless a
   * quantifier is lazy.
   */
  private final boolean prefersLongest;

  /** Raises 2201B for an invalid expression and 22023 for an invalid flag. */
  Regex(String expression, String flags) {
    int options = Pattern.DOTALL | Pattern.UNIX_LINES;
    for (int i = 0; i < flags.length(); i++) {
      options =
          switch (flags.charAt(i)) {
            case 'i' -> options | Pattern.CASE_INSENSITIVE;
            case 'c' -> options & ~Pattern.CASE_INSENSITIVE;
            case 'n', 'm' -> (options & ~Pattern.DOTALL) | Pattern.MULTILINE;
            case 'x' -> options | Pattern.COMMENTS;
            case 'g', 's' -> options;
            default ->
                throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid regular expression option: \"" + flags.charAt(i) + "\"");
          };
    }
    String operators = TOKEN.matcher(expression).replaceAll(".");
    prefersLongest =
        RegexAlternatives.canOverlap(operators) && !LAZY_QUANTIFIER.matcher(operators).find();
    boolean isMultiline = (options & Pattern.MULTILINE) != 0;
    try {
      pattern =
          Pattern.compile(
              TOKEN
                  .matcher(expression)
                  .replaceAll(
                      token ->
                          Matcher.quoteReplacement(translateToken(token.group(), isMultiline))),
              options);
    } catch (PatternSyntaxException e) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: " + e.getDescription(),
          e);
    }
  }

  /** Returns at most {@code limit} matches, in order. */
  List<MatchResult> findMatches(String text, int limit) {
    BoundedText input = new BoundedText(text);
    return runMatcher(
        input,
        matcher -> {
          List<MatchResult> matches = new ArrayList<>();
          for (int start = 0;
              matches.size() < limit && start <= text.length() && matcher.find(start); ) {
            MatchResult match =
                prefersLongest ? extendMatch(matcher, input) : matcher.toMatchResult();
            matches.add(match);
            boolean isEmpty = match.end() == match.start();
            start =
                match.end()
                    + (!isEmpty
                        ? 0
                        : match.end() < text.length()
                            ? Character.charCount(text.codePointAt(match.end()))
                            : 1);
          }
          return matches;
        });
  }

  boolean hasMatch(String text) {
    return runMatcher(new BoundedText(text), Matcher::find);
  }

  private <T> T runMatcher(BoundedText text, Function<Matcher, T> search) {
    try {
      return search.apply(
          pattern.matcher(text).useTransparentBounds(true).useAnchoringBounds(false));
    } catch (StackOverflowError e) {
      throw createTooComplex();
    }
  }

  /**
   * Tries each later end of the current match, until an attempt fails without reading up to its
   * end.
   */
  @SuppressWarnings("JdkObsolete") // Only hitEnd tells whether more input could match.
  private static MatchResult extendMatch(Matcher matcher, BoundedText text) {
    MatchResult longest = matcher.toMatchResult();
    long maxStepCount = MAX_EXTENSION_STEP_COUNT + EXTENSION_STEPS_PER_CHARACTER * text.length();
    for (int end = longest.end() + 1;
        end <= text.length() && text.stepCount < maxStepCount;
        end++) {
      if (matcher.region(longest.start(), end).matches()) {
        longest = matcher.toMatchResult();
      } else if (!matcher.hitEnd()) {
        break;
      }
    }
    return longest;
  }

  private static String translateToken(String token, boolean isMultiline) {
    if (token.startsWith("[")) {
      int start = token.startsWith("[^") ? 2 : 1;
      String items =
          BRACKET_ITEM
              .matcher(token.substring(start, token.length() - 1))
              .replaceAll(item -> Matcher.quoteReplacement(translateBracketItem(item)));
      return token.substring(0, start) + items + "]";
    }
    return switch (token) {
      case "$" -> isMultiline ? "$" : "\\z";
      case "{" -> "\\{";
      case "\\Z" -> "\\z";
      case "\\b" -> "\\x08";
      case "\\B" -> "\\\\";
      case "\\y" -> "\\b";
      case "\\Y" -> "\\B";
      case "\\m" -> "\\b(?=\\w)";
      case "\\M" -> "\\b(?<=\\w)";
      default -> token;
    };
  }

  private static String translateBracketItem(MatchResult item) {
    String className = item.group(1);
    if (className == null) {
      return item.group().length() == 1 ? "\\" + item.group() : item.group();
    }
    return switch (className) {
      case "word" -> "\\w";
      case "xdigit" -> "\\p{XDigit}";
      case "ascii" -> "\\p{ASCII}";
      default -> "\\p{" + Character.toUpperCase(className.charAt(0)) + className.substring(1) + "}";
    };
  }

  private static SqlException createTooComplex() {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex for this input");
  }
}

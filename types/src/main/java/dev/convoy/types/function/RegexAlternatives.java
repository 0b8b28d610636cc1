package dev.convoy.types.function;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides from the literal prefixes of a pattern's alternatives whether their order can matter. */
final class RegexAlternatives {
  private static final Pattern LITERAL_PREFIX =
      Pattern.compile("(?:\\?:)?+((?:[^\\s.^|()*+?{#](?![*?{]))*)");

  private RegexAlternatives() {}

  /**
   * Returns whether two alternatives of one group might match at the same position. In {@code
   * operators}, a dot stands for each escape and bracket expression.
   */
  static boolean canOverlap(String operators) {
    Matcher literal = LITERAL_PREFIX.matcher(StringFunctions.toLowerCase(operators));
    Deque<List<String>> prefixesByGroup = new ArrayDeque<>();
    for (int index = -1; index < operators.length(); index++) {
      char operator = index < 0 ? '(' : operators.charAt(index);
      if (operator == '(') {
        prefixesByGroup.push(new ArrayList<>());
      } else if (operator == ')' && prefixesByGroup.size() > 1) {
        prefixesByGroup.pop();
      }
      if ((operator == '(' || operator == '|')
          && literal.region(index + 1, operators.length()).lookingAt()) {
        String prefix = literal.group(1);
        if (prefixesByGroup.element().stream()
            .anyMatch(other -> other.startsWith(prefix) || prefix.startsWith(other))) {
          return true;
        }
        prefixesByGroup.element().add(prefix);
      }
    }
    return false;
  }
}

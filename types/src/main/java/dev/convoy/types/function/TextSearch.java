package dev.convoy.types.function;

/** Finds a text in others, in time linear in their lengths. */
final class TextSearch {
  /** Up to this length, a search that compares the target at each position is fast enough. */
  static final int MAX_SHORT_LENGTH = 256;

  private final String target;

  /** For each prefix of a long target, the length of its longest proper suffix that is a prefix. */
  private final int[] borderLengths;

  TextSearch(String target) {
    this.target = target;
    borderLengths = new int[target.length() > MAX_SHORT_LENGTH ? target.length() : 0];
    for (int index = 1; index < borderLengths.length; index++) {
      borderLengths[index] = extendMatch(borderLengths[index - 1], target.charAt(index));
    }
  }

  /** As {@link String#indexOf(String, int)}. A long target uses the Knuth-Morris-Pratt search. */
  int findIndex(String text, int start) {
    if (borderLengths.length == 0) {
      return text.indexOf(target, start);
    }
    int matchLength = 0;
    for (int index = start; index < text.length(); index++) {
      matchLength = extendMatch(matchLength, text.charAt(index));
      if (matchLength == target.length()) {
        return index + 1 - matchLength;
      }
    }
    return -1;
  }

  private int extendMatch(int matchLength, char next) {
    int length = matchLength;
    while (length > 0 && target.charAt(length) != next) {
      length = borderLengths[length - 1];
    }
    return target.charAt(length) == next ? length + 1 : 0;
  }
}

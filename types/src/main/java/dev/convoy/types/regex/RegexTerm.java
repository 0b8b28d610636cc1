package dev.convoy.types.regex;

import java.util.List;

/** The syntax tree of a regular expression. */
sealed interface RegexTerm {
  int UNBOUNDED = Integer.MAX_VALUE;

  /** Whether a term takes as much or as little of the subject as it can. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  record Characters(CodePointSet codePoints) implements RegexTerm {}

  record Sequence(List<RegexTerm> terms) implements RegexTerm {}

  record Alternation(List<RegexTerm> branches) implements RegexTerm {}

  record Repetition(RegexTerm term, int minCount, int maxCount, Preference preference)
      implements RegexTerm {}

  record Group(RegexTerm term, int number) implements RegexTerm {}

  record BackReference(Group group) implements RegexTerm {}

  /** A condition on a position, which consumes nothing. */
  sealed interface Assertion extends RegexTerm {}

  record Lookaround(RegexTerm term, boolean isBehind, boolean isNegated) implements Assertion {}

  enum Anchor implements Assertion {
    TEXT_START,
    TEXT_END,
    LINE_START,
    LINE_END,
    WORD_START,
    WORD_END,
    WORD_BOUNDARY,
    NO_WORD_BOUNDARY
  }
}

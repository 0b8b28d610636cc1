package dev.convoy.types.regex;

import dev.convoy.types.regex.RegexTerm.Alternation;
import dev.convoy.types.regex.RegexTerm.Assertion;
import dev.convoy.types.regex.RegexTerm.BackReference;
import dev.convoy.types.regex.RegexTerm.Characters;
import dev.convoy.types.regex.RegexTerm.Group;
import dev.convoy.types.regex.RegexTerm.Preference;
import dev.convoy.types.regex.RegexTerm.Repetition;
import dev.convoy.types.regex.RegexTerm.Sequence;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree by which a match is divided among the groups. Neighbouring terms without
 * groups and with one preference form a single leaf, so they take their share together.
 */
final class Subexpression {
  enum Kind {
    LEAF,
    GROUP,
    CONCATENATION,
    ALTERNATION,
    ITERATION,
    BACK_REFERENCE
  }

  /**
   * What a term and its descendants contain.
   *
   * @param preference that of the first term that has one
   * @param isMixed whether both preferences occur
   */
  record Traits(
      Preference preference, boolean isMixed, boolean hasGroup, boolean hasBackReference) {
    static Traits of(Preference preference) {
      return new Traits(preference, false, false, false);
    }

    Traits append(Traits next) {
      boolean conflicts =
          preference != Preference.NONE
              && next.preference != Preference.NONE
              && preference != next.preference;
      return new Traits(
          preference == Preference.NONE ? next.preference : preference,
          isMixed || next.isMixed || conflicts,
          hasGroup || next.hasGroup,
          hasBackReference || next.hasBackReference);
    }

    boolean needsResolution() {
      return hasGroup || hasBackReference;
    }
  }

  final Kind kind;

  /** A {@link Repetition} for an iteration and a back reference. */
  final RegexTerm term;

  final Traits traits;
  final List<Subexpression> children;
  private @Nullable Automaton forward;
  private @Nullable Automaton backward;

  private Subexpression(Kind kind, RegexTerm term, Traits traits, List<Subexpression> children) {
    this.kind = kind;
    this.term = term;
    this.children = children;
    this.traits = children.stream().map(child -> child.traits).reduce(traits, Traits::append);
  }

  static Subexpression create(RegexTerm term) {
    return switch (term) {
      case Characters _, Assertion _ -> createLeaf(term, Traits.of(Preference.NONE));
      case Group group ->
          new Subexpression(
              Kind.GROUP,
              term,
              new Traits(Preference.NONE, false, true, false),
              List.of(create(group.term())));
      case Alternation alternation ->
          new Subexpression(
              Kind.ALTERNATION,
              term,
              Traits.of(Preference.LONGEST),
              alternation.branches().stream().map(Subexpression::create).toList());
      case BackReference _ -> createRepetition(new Repetition(term, 1, 1, Preference.NONE));
      case Repetition repetition -> createRepetition(repetition);
      case Sequence sequence -> createSequence(sequence.terms());
    };
  }

  private static Subexpression createLeaf(RegexTerm term, Traits traits) {
    return new Subexpression(Kind.LEAF, term, traits, List.of());
  }

  private static Subexpression createConcatenation(Subexpression left, Subexpression right) {
    return new Subexpression(
        Kind.CONCATENATION,
        new Sequence(List.of(left.term, right.term)),
        Traits.of(Preference.NONE),
        List.of(left, right));
  }

  private static Subexpression createSequence(List<RegexTerm> terms) {
    // PostgreSQL drops a lone {1,1} with its preference, if the term has none of its own.
    if (terms.size() == 1
        && terms.getFirst() instanceof Repetition once
        && once.minCount() == 1
        && once.maxCount() == 1) {
      Subexpression item = create(once);
      return !item.children.isEmpty()
              && item.children.getLast().traits.preference() == Preference.NONE
          ? item.children.getLast()
          : item;
    }
    Traits prefixTraits = Traits.of(Preference.NONE);
    for (int i = 0; i < terms.size(); i++) {
      Subexpression item = create(terms.get(i));
      Traits merged = prefixTraits.append(item.traits);
      if (merged.isMixed() || merged.needsResolution()) {
        Subexpression suffix =
            i + 1 == terms.size()
                ? item
                : createConcatenation(item, createSequence(terms.subList(i + 1, terms.size())));
        return i == 0
            ? suffix
            : createConcatenation(
                createLeaf(new Sequence(terms.subList(0, i)), prefixTraits), suffix);
      }
      prefixTraits = merged;
    }
    return createLeaf(new Sequence(terms), prefixTraits);
  }

  private static Subexpression createRepetition(Repetition repetition) {
    int minCount = repetition.minCount();
    int maxCount = repetition.maxCount();
    if (maxCount == 0) {
      return createLeaf(repetition, Traits.of(Preference.NONE));
    }
    if (repetition.term() instanceof BackReference) {
      return new Subexpression(
          Kind.BACK_REFERENCE,
          repetition,
          new Traits(repetition.preference(), false, false, true),
          List.of());
    }
    Subexpression body = create(repetition.term());
    Traits traits = Traits.of(repetition.preference()).append(body.traits);
    if (!traits.needsResolution()) {
      return createLeaf(repetition, traits);
    }
    if (minCount == 0 || traits.hasBackReference()) {
      return new Subexpression(Kind.ITERATION, repetition, traits, List.of(body));
    }
    // Only the last repetition captures, so the others take their share together.
    Repetition others =
        new Repetition(
            repetition.term(),
            minCount - 1,
            maxCount == RegexTerm.UNBOUNDED ? maxCount : maxCount - 1,
            traits.preference());
    return new Subexpression(
        Kind.CONCATENATION,
        repetition,
        traits,
        List.of(createLeaf(others, Traits.of(traits.preference())), body));
  }

  boolean prefersShortest() {
    return traits.preference() == Preference.SHORTEST;
  }

  /** Returns the byte lengths of the matches that begin at {@code start} and end by {@code end}. */
  BitSet findLengths(Subject subject, int start, int end) {
    if (forward == null) {
      forward = new Automaton(term, false, false);
    }
    return forward.findAcceptedOffsets(subject, start, end);
  }

  /** Returns the offsets from {@code start} of the matches that end at {@code end}. */
  BitSet findStartOffsets(Subject subject, int start, int end) {
    if (backward == null) {
      backward = new Automaton(term, true, false);
    }
    return backward.findAcceptedOffsets(subject, start, end);
  }

  /** Removes and returns the preferred member of {@code lengths}; -1 if it is empty. */
  int takePreferredLength(BitSet lengths) {
    int length = prefersShortest() ? lengths.nextSetBit(0) : lengths.length() - 1;
    if (length >= 0) {
      lengths.clear(length);
    }
    return length;
  }
}

package dev.convoy.types.regex;

import dev.convoy.types.regex.RegexTerm.Alternation;
import dev.convoy.types.regex.RegexTerm.Anchor;
import dev.convoy.types.regex.RegexTerm.Assertion;
import dev.convoy.types.regex.RegexTerm.BackReference;
import dev.convoy.types.regex.RegexTerm.Characters;
import dev.convoy.types.regex.RegexTerm.Group;
import dev.convoy.types.regex.RegexTerm.Lookaround;
import dev.convoy.types.regex.RegexTerm.Repetition;
import dev.convoy.types.regex.RegexTerm.Sequence;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Thompson's automaton of a term. A back reference accepts whatever its group could match at any
 * position.
 */
final class Nfa {
  static final int ACCEPTING_NODE = 0;
  private static final int MAX_NODE_COUNT = 200_000;

  interface PositionTest {
    boolean test(Subject subject, int position);
  }

  sealed interface Node {}

  record Consume(CodePointSet codePoints, int next) implements Node {}

  record Guard(PositionTest condition, int next) implements Node {}

  record Fork(List<Integer> targets) implements Node {}

  final List<Node> nodes = new ArrayList<>(List.of(new Fork(List.of())));
  final int initialNode;
  private final boolean isReversed;
  private final IdentityHashMap<Assertion, PositionTest> conditions = new IdentityHashMap<>();

  /**
   * If {@code isSearch}, any text may be read before the term. Raises 2201B past the size limit.
   */
  Nfa(RegexTerm term, boolean isReversed, boolean isSearch) {
    this.isReversed = isReversed;
    int entry = addTerm(term, ACCEPTING_NODE, true);
    initialNode = isSearch ? addLoop(new Characters(CodePointSet.ALL), entry, true) : entry;
  }

  /** Returns the node that reads {@code term} and continues at {@code next}. */
  private int addTerm(RegexTerm term, int next, boolean checksAssertions) {
    return switch (term) {
      case Characters characters -> addNode(new Consume(characters.codePoints(), next));
      case Group group -> addTerm(group.term(), next, checksAssertions);
      case BackReference reference -> addTerm(reference.group(), next, false);
      case Assertion assertion ->
          addNode(
              checksAssertions
                  ? new Guard(conditions.computeIfAbsent(assertion, Nfa::createCondition), next)
                  : new Fork(List.of(next)));
      case Alternation alternation ->
          addNode(
              new Fork(
                  alternation.branches().stream()
                      .map(branch -> addTerm(branch, next, checksAssertions))
                      .toList()));
      case Sequence sequence -> {
        // An empty sequence takes a node, so that the size limit bounds its repetitions too.
        int entry = next;
        for (RegexTerm item : isReversed ? sequence.terms() : sequence.terms().reversed()) {
          entry = addTerm(item, entry, checksAssertions);
        }
        yield entry == next ? addNode(new Fork(List.of(next))) : entry;
      }
      case Repetition repetition -> addRepetition(repetition, next, checksAssertions);
    };
  }

  private int addRepetition(Repetition repetition, int next, boolean checksAssertions) {
    int entry = next;
    int requiredCount = repetition.minCount();
    if (repetition.maxCount() == RegexTerm.UNBOUNDED) {
      entry = addLoop(repetition.term(), next, checksAssertions);
      if (requiredCount > 0) {
        entry = ((Fork) nodes.get(entry)).targets().getFirst();
        requiredCount--;
      }
    } else {
      for (int count = requiredCount; count < repetition.maxCount(); count++) {
        entry =
            addNode(new Fork(List.of(addTerm(repetition.term(), entry, checksAssertions), next)));
      }
    }
    for (int count = 0; count < requiredCount; count++) {
      entry = addTerm(repetition.term(), entry, checksAssertions);
    }
    return entry;
  }

  /** Returns a fork whose first target reads {@code body} and returns to the fork. */
  private int addLoop(RegexTerm body, int next, boolean checksAssertions) {
    int loop = addNode(new Fork(List.of()));
    nodes.set(loop, new Fork(List.of(addTerm(body, loop, checksAssertions), next)));
    return loop;
  }

  private int addNode(Node node) {
    if (nodes.size() == MAX_NODE_COUNT) {
      throw RegexScanner.createError(
          "regular expression is too complex: it needs more than " + MAX_NODE_COUNT + " states");
    }
    nodes.add(node);
    return nodes.size() - 1;
  }

  private static PositionTest createCondition(Assertion assertion) {
    return switch (assertion) {
      case Anchor anchor -> (subject, position) -> subject.isAtAnchor(anchor, position);
      case Lookaround lookaround -> {
        Automaton search = new Automaton(lookaround.term(), !lookaround.isBehind(), true);
        yield (subject, position) ->
            subject.getAcceptedOffsets(search).get(position - subject.start)
                != lookaround.isNegated();
      }
    };
  }
}

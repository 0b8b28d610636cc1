package dev.convoy.types.regex;

import dev.convoy.types.Cancellation;
import dev.convoy.types.kernel.TextPaths;
import dev.convoy.types.regex.RegexTerm.BackReference;
import dev.convoy.types.regex.RegexTerm.Group;
import dev.convoy.types.regex.RegexTerm.Repetition;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Divides a match among the groups, earlier terms first, and verifies back references. */
final class CaptureResolver {
  /** One repetition of an iteration: its number from 1, its start, and the untried lengths. */
  private record Attempt(int number, int start, BitSet lengths) {}

  private final Subject subject;
  private final boolean ignoresCase;

  /** The start and end of each group, from group 0; -1 if it took no part in the match. */
  private final int[] bounds;

  private int stepCount;

  CaptureResolver(Subject subject, int groupCount, boolean ignoresCase) {
    this.subject = subject;
    this.ignoresCase = ignoresCase;
    bounds = new int[2 * (groupCount + 1)];
  }

  /** Returns the preferred match of {@code root} at {@code start}, if there is one. */
  @Nullable RegexMatch findMatch(Subexpression root, int start) {
    BitSet lengths = root.findLengths(subject, start, subject.end);
    while (!lengths.isEmpty()) {
      Arrays.fill(bounds, -1);
      bounds[0] = start;
      bounds[1] = start + root.takePreferredLength(lengths);
      if (tryResolve(root, start, bounds[1])) {
        return new RegexMatch(subject.bytes, bounds.clone());
      }
    }
    return null;
  }

  /**
   * The automaton of {@code node} accepts {@code [start, end)}, so only a back reference can fail.
   */
  private boolean tryResolve(Subexpression node, int start, int end) {
    if (++stepCount % 64 == 0) {
      Cancellation.checkCancellation();
    }
    return !node.traits.needsResolution()
        || switch (node.kind) {
          case LEAF -> true;
          case GROUP -> {
            boolean isMatch = tryResolve(node.children.getFirst(), start, end);
            if (isMatch) {
              setBounds((Group) node.term, start, end);
            }
            yield isMatch;
          }
          case ALTERNATION ->
              node.children.stream()
                  .anyMatch(
                      branch ->
                          branch.findLengths(subject, start, end).get(end - start)
                              && tryResolve(branch, start, end));
          case CONCATENATION ->
              tryResolveConcatenation(
                  node.children.getFirst(), node.children.getLast(), start, end);
          case ITERATION -> tryResolveIteration(node, start, end);
          case BACK_REFERENCE -> repeatsGroup((Repetition) node.term, start, end);
        };
  }

  private boolean tryResolveConcatenation(
      Subexpression left, Subexpression right, int start, int end) {
    BitSet lengths = left.findLengths(subject, start, end);
    if (lengths.cardinality() > 1) {
      lengths.and(right.findStartOffsets(subject, start, end));
    }
    subject.reserveBytes(Subject.measureBytes(lengths));
    try {
      while (!lengths.isEmpty()) {
        int middle = start + left.takePreferredLength(lengths);
        if (tryResolve(left, start, middle) && tryResolve(right, middle, end)) {
          return true;
        }
        clearGroups(left);
      }
      return false;
    } finally {
      subject.reserveBytes(-Subject.measureBytes(lengths));
    }
  }

  private boolean tryResolveIteration(Subexpression node, int start, int end) {
    Repetition repetition = (Repetition) node.term;
    Subexpression body = node.children.getFirst();
    boolean canSkip = repetition.minCount() == 0 && start == end;
    if (canSkip && body.prefersShortest()) {
      return true;
    }
    // Without a minimum, what follows any repetition is again a match of the iteration.
    BitSet restOffsets =
        repetition.minCount() == 0 ? node.findStartOffsets(subject, start, end) : null;
    Deque<Attempt> attempts = new ArrayDeque<>();
    pushAttempt(attempts, new Attempt(1, start, body.findLengths(subject, start, end)));
    while (!attempts.isEmpty()) {
      Attempt attempt = attempts.element();
      int length = body.takePreferredLength(attempt.lengths());
      if (length < 0) {
        popAttempt(attempts);
        continue;
      }
      int position = attempt.start() + length;
      int missingCount = repetition.minCount() - attempt.number();
      // An empty repetition before the end is allowed only if the minimum needs it.
      boolean isAllowed =
          position == end
              ? missingCount <= 0
              : attempt.number() < repetition.maxCount()
                  && (restOffsets == null || restOffsets.get(position - start))
                  && (length > 0
                      || (missingCount > 0
                          && missingCount
                              >= TextPaths.countCodePoints(subject.bytes, position, end)));
      clearGroups(body);
      if (isAllowed && tryResolve(body, attempt.start(), position)) {
        if (position == end) {
          while (!attempts.isEmpty()) {
            popAttempt(attempts);
          }
          return true;
        }
        // Backtracking would only discard a repetition that has no other length.
        if (attempt.lengths().isEmpty()) {
          popAttempt(attempts);
        }
        pushAttempt(
            attempts,
            new Attempt(attempt.number() + 1, position, body.findLengths(subject, position, end)));
      }
    }
    clearGroups(body);
    return canSkip;
  }

  private void pushAttempt(Deque<Attempt> attempts, Attempt attempt) {
    subject.reserveBytes(Subject.measureBytes(attempt.lengths()));
    attempts.push(attempt);
  }

  private void popAttempt(Deque<Attempt> attempts) {
    subject.reserveBytes(-Subject.measureBytes(attempts.pop().lengths()));
  }

  private boolean repeatsGroup(Repetition repetition, int start, int end) {
    int number = ((BackReference) repetition.term()).group().number();
    int groupStart = bounds[2 * number];
    int length = bounds[2 * number + 1] - groupStart;
    if (groupStart < 0 || length == 0) {
      return groupStart >= 0 && start == end;
    }
    int count = (end - start) / length;
    if (count * length != end - start
        || count < repetition.minCount()
        || count > repetition.maxCount()) {
      return false;
    }
    for (int i = 0; i < end - start; i++) {
      byte expected = subject.bytes[groupStart + i % length];
      int difference = expected ^ subject.bytes[start + i];
      if (difference != 0
          && !(ignoresCase && difference == 0x20 && CodePointSet.isLetter(expected))) {
        return false;
      }
    }
    return true;
  }

  private void setBounds(Group group, int start, int end) {
    bounds[2 * group.number()] = start;
    bounds[2 * group.number() + 1] = end;
  }

  private void clearGroups(Subexpression node) {
    if (node.term instanceof Group group) {
      setBounds(group, -1, -1);
    }
    if (node.traits.hasGroup()) {
      node.children.forEach(this::clearGroups);
    }
  }
}

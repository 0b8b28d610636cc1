package dev.convoy.types.regex;

import dev.convoy.types.Cancellation;
import dev.convoy.types.HeapShare;
import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic automaton whose states are built from an {@link Nfa} when a scan first reaches
 * them.
 */
final class Automaton {
  private static final int SMALL_CACHE_BYTES = 1 << 16;
  private static final int LARGE_CACHE_BYTES = 1 << 21;

  /** The permit for a large cache is held until its automaton is collected. */
  private static final Semaphore LARGE_CACHE_PERMITS =
      new Semaphore((int) (HeapShare.REGEX_CACHES.getBytes() / LARGE_CACHE_BYTES));

  private static final Cleaner CLEANER = Cleaner.create();
  private static final int CHECKPOINT_MASK = (1 << 16) - 1;

  /**
   * A set of NFA nodes. A state with a {@code condition} has two successors, for false and true,
   * and reads nothing.
   */
  private static final class State {
    /**
     * Bit {@code 2 * n} means that node n is reached, and the next bit that its guard is decided.
     */
    final BitSet members;

    final Nfa.@Nullable PositionTest condition;
    final @Nullable State[] successors;
    final boolean isAccepting;
    final boolean isDead;

    State(BitSet members, Nfa.@Nullable PositionTest condition, int classCount) {
      this.members = members;
      this.condition = condition;
      successors = new State[condition == null ? classCount : 2];
      isAccepting = members.get(2 * Nfa.ACCEPTING_NODE);
      isDead = members.isEmpty();
    }
  }

  private final Nfa nfa;
  private final boolean isReversed;

  /** Code points between two boundaries form a class, which no node divides. */
  private final int[] boundaries;

  private final int[] asciiClasses = new int[0x80];
  private final Map<BitSet, State> states = new HashMap<>();
  private long cacheBytes;
  private long maxCacheBytes = SMALL_CACHE_BYTES;
  private @Nullable State initialState;

  /**
   * A reversed automaton reads from the end of a range. A search may skip text before it reads
   * {@code term}.
   */
  Automaton(RegexTerm term, boolean isReversed, boolean isSearch) {
    this.isReversed = isReversed;
    nfa = new Nfa(term, isReversed, isSearch);
    boundaries =
        nfa.nodes.stream()
            .flatMapToInt(
                node ->
                    node instanceof Nfa.Consume consume
                        ? consume.codePoints().getBoundaries()
                        : IntStream.empty())
            .distinct()
            .sorted()
            .toArray();
    Arrays.setAll(
        asciiClasses, codePoint -> CodePointSet.countBoundariesUpTo(boundaries, codePoint));
  }

  /** Returns the offsets from {@code start} at which a scan of {@code [start, end]} accepts. */
  BitSet findAcceptedOffsets(Subject subject, int start, int end) {
    BitSet offsets = new BitSet();
    scanRange(subject, start, end, offsets);
    return offsets;
  }

  boolean acceptsAnywhere(Subject subject) {
    return scanRange(subject, subject.start, subject.end, null);
  }

  /** Without {@code offsets}, returns true at the first accepting position. */
  private boolean scanRange(Subject subject, int start, int end, @Nullable BitSet offsets) {
    if (initialState == null) {
      initialState = internState(new BitSet(), new ArrayDeque<>(List.of(nfa.initialNode)));
    }
    State state = initialState;
    int limit = isReversed ? start : end;
    for (int position = isReversed ? end : start, stepCount = 1; ; stepCount++) {
      while (state.condition != null) {
        state = getSuccessor(state, state.condition.test(subject, position) ? 1 : 0);
      }
      if (state.isAccepting) {
        if (offsets == null) {
          return true;
        }
        offsets.set(position - start);
      }
      if (position == limit || state.isDead) {
        return false;
      }
      int index = isReversed ? subject.getPreviousPosition(position) : position;
      byte first = subject.bytes[index];
      state =
          getSuccessor(
              state,
              first >= 0
                  ? asciiClasses[first]
                  : CodePointSet.countBoundariesUpTo(boundaries, subject.decodeCodePoint(index)));
      position = isReversed ? index : subject.getNextPosition(index);
      if ((stepCount & CHECKPOINT_MASK) == 0) {
        Cancellation.checkCancellation();
      }
    }
  }

  private State getSuccessor(State state, int input) {
    State successor = state.successors[input];
    if (successor == null) {
      successor = computeSuccessor(state, input);
      state.successors[input] = successor;
    }
    return successor;
  }

  private State computeSuccessor(State state, int input) {
    Cancellation.checkCancellation();
    BitSet members = state.condition == null ? new BitSet() : (BitSet) state.members.clone();
    Deque<Integer> targets = new ArrayDeque<>();
    for (int bit = state.members.nextSetBit(0); bit >= 0; bit = state.members.nextSetBit(bit + 2)) {
      Nfa.Node node = nfa.nodes.get(bit / 2);
      if (node instanceof Nfa.Guard guard && guard.condition().equals(state.condition)) {
        members.set(bit + 1);
        if (input == 1) {
          targets.push(guard.next());
        }
      } else if (state.condition == null
          && node instanceof Nfa.Consume consume
          && consume.codePoints().contains(input == 0 ? 0 : boundaries[input - 1])) {
        targets.push(consume.next());
      }
    }
    return internState(members, targets);
  }

  /** Adds {@code targets} and the nodes behind their forks to {@code members}. */
  private State internState(BitSet members, Deque<Integer> targets) {
    while (!targets.isEmpty()) {
      int target = targets.pop();
      if (!members.get(2 * target) && nfa.nodes.get(target) instanceof Nfa.Fork fork) {
        targets.addAll(fork.targets());
      }
      members.set(2 * target);
    }
    if (cacheBytes > maxCacheBytes && !tryEnlargeCache()) {
      states.clear();
      initialState = null;
      cacheBytes = 0;
    }
    return states.computeIfAbsent(members, this::createState);
  }

  private boolean tryEnlargeCache() {
    if (maxCacheBytes == LARGE_CACHE_BYTES || !LARGE_CACHE_PERMITS.tryAcquire()) {
      return false;
    }
    CLEANER.register(this, LARGE_CACHE_PERMITS::release);
    maxCacheBytes = LARGE_CACHE_BYTES;
    return true;
  }

  private State createState(BitSet members) {
    Nfa.PositionTest condition = null;
    for (int bit = members.nextSetBit(0);
        bit >= 0 && condition == null;
        bit = members.nextSetBit(bit + 2)) {
      if (nfa.nodes.get(bit / 2) instanceof Nfa.Guard guard && !members.get(bit + 1)) {
        condition = guard.condition();
      }
    }
    cacheBytes += 128 + members.size() / Byte.SIZE + 4L * boundaries.length;
    return new State(members, condition, boundaries.length + 1);
  }
}

package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.memo.SearchDecisions.Derivation;
import dev.convoy.optimizer.memo.SearchDecisions.GroupDecision;
import dev.convoy.optimizer.physical.Candidate;
import dev.convoy.optimizer.physical.PlanSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * Follows a search through the memo: replays the decisions of an earlier one, and records its own.
 */
final class DecisionTracker {
  /** The costing of one expression. */
  private record Step(
      GroupDecision group,
      Derivation derivation,
      Queue<GroupDecision> replayedInputs,
      List<GroupDecision> recordedInputs) {}

  private final Deque<Step> steps = new ArrayDeque<>();
  private final IdentityHashMap<PlanSet, GroupDecision> recorded = new IdentityHashMap<>();
  private final IdentityHashMap<Candidate, List<Step>> creatingSteps = new IdentityHashMap<>();

  DecisionTracker(GroupDecision replayedRoot) {
    pushStep(new GroupDecision(), Derivation.ofOriginal(0), List.of(replayedRoot));
  }

  /** Returns the replayed decision for the next input of the current expression. */
  GroupDecision takeNextInput() {
    return Objects.requireNonNullElse(steps.getLast().replayedInputs.poll(), GroupDecision.NONE);
  }

  /** Skips the next input if it lost against another input of the current expression. */
  boolean trySkipNextInput(boolean hasOptimizedInput) {
    Queue<GroupDecision> inputs = steps.getLast().replayedInputs;
    boolean hasLost =
        !inputs.isEmpty()
            && inputs.element().isEmpty()
            && (hasOptimizedInput || !inputs.stream().allMatch(GroupDecision::isEmpty));
    if (hasLost) {
      inputs.remove();
    }
    return hasLost;
  }

  /** Records that the next input of the current expression has {@code plans}. */
  void recordInput(PlanSet plans) {
    steps.getLast().recordedInputs.add(requireNonNull(recorded.get(plans)));
  }

  void startExpression(PlanSet plans, Derivation derivation, GroupDecision replayed) {
    pushStep(
        recorded.computeIfAbsent(plans, _ -> new GroupDecision()),
        derivation,
        replayed.winners.getOrDefault(derivation, List.of()));
  }

  void finishExpression(PlanSet plans) {
    Step step = steps.removeLast();
    for (Candidate candidate : plans.getCandidates()) {
      // A group may pass on the candidates of its input.
      List<Step> creators = creatingSteps.computeIfAbsent(candidate, _ -> new ArrayList<>(1));
      if (creators.stream().noneMatch(creator -> creator.group.equals(step.group))) {
        creators.add(step);
      }
    }
  }

  /** Returns the decisions that have led to {@code best}. Call it once, after the search. */
  GroupDecision collectDecisions(Candidate best) {
    Set<Candidate> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Queue<Candidate> pending = new ArrayDeque<>(List.of(best));
    while (!pending.isEmpty()) {
      Candidate candidate = pending.remove();
      for (Step step : creatingSteps.getOrDefault(candidate, List.of())) {
        step.group.winners.put(step.derivation, step.recordedInputs);
      }
      candidate.getInputs().stream().filter(visited::add).forEach(pending::add);
    }
    return steps.getFirst().recordedInputs.getFirst();
  }

  private void pushStep(GroupDecision group, Derivation derivation, List<GroupDecision> inputs) {
    steps.addLast(new Step(group, derivation, new ArrayDeque<>(inputs), new ArrayList<>()));
  }
}

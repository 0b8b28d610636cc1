package dev.convoy.optimizer.memo;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The expressions that won one search. A search for other constants may be limited to them. It
 * still applies each rule to its own plan, so decisions from any search give a right plan.
 *
 * @param cost that of the winning plan, in nanoseconds
 * @param taskCount the tasks of the search, which bound the size of the decisions
 */
public record SearchDecisions(GroupDecision root, double cost, int taskCount) {
  /**
   * How an expression got into its group: as result number {@code ordinal} of a rule that was
   * applied to {@code source}, or else as that original expression.
   */
  record Derivation(@Nullable Derivation source, int ruleIndex, int ordinal) {
    static Derivation ofOriginal(int ordinal) {
      return new Derivation(null, -1, ordinal);
    }

    boolean includesStep(Derivation stepSource, int stepRuleIndex) {
      return source != null
          && ((ruleIndex == stepRuleIndex && source.equals(stepSource))
              || source.includesStep(stepSource, stepRuleIndex));
    }
  }

  /**
   * The winning expressions of a group, each with the decisions for its inputs in the order in
   * which they are optimized. Without a winner, the group is searched completely.
   */
  public static final class GroupDecision {
    static final GroupDecision NONE = new GroupDecision();

    final Map<Derivation, List<GroupDecision>> winners = new HashMap<>();

    boolean isEmpty() {
      return winners.isEmpty();
    }

    boolean needsRule(Derivation source, int ruleIndex) {
      for (Derivation winner : winners.keySet()) {
        if (winner.includesStep(source, ruleIndex)) {
          return true;
        }
      }
      return isEmpty();
    }
  }
}

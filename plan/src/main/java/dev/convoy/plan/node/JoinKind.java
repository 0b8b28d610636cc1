package dev.convoy.plan.node;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a join returns for each left row. A right join is written as a left join. */
public enum JoinKind {
  INNER,
  LEFT,
  FULL,
  SEMI,
  ANTI,
  /** As LEFT, but a second match raises 21000. */
  SINGLE,
  /** The left row and a three-valued boolean. */
  MARK;

  public List<Column> getOutputColumns(PlanNode left, PlanNode right, @Nullable Mark mark) {
    return switch (this) {
      case INNER, LEFT, FULL, SINGLE ->
          ImmutableLists.concatenate(left.getOutputColumns(), right.getOutputColumns());
      case SEMI, ANTI -> left.getOutputColumns();
      case MARK ->
          ImmutableLists.concatenate(
              left.getOutputColumns(), List.of(requireNonNull(mark).output()));
    };
  }
}

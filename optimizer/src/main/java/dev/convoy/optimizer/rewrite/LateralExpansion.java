package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Optional;

/**
 * Evaluates a lateral set-returning function on the outer rows themselves:
 *
 * <pre>Apply[inner](R, f(Expand(single row)))  =  f(Expand(R))</pre>
 *
 * <p>Each step of f must treat the rows of that input one by one. With a domain, the function's
 * arguments would be a join key, so each element of an array would carry a copy of the array.
 * Narrow arguments keep the domain, which evaluates the function once for equal ones. Invalid for a
 * left Apply, which keeps the outer rows with an empty set.
 */
final class LateralExpansion {
  private static final int MAX_NARROW_TEXT_LENGTH = 256;

  private final RewriteContext context;
  private final PlanNode outerRows;

  private LateralExpansion(RewriteContext context, PlanNode outerRows) {
    this.context = context;
    this.outerRows = outerRows;
  }

  static Optional<PlanNode> tryRewrite(Apply apply, RewriteContext context) {
    if (apply.kind() != JoinKind.INNER
        || !apply.guard().equals(Constant.TRUE)
        || context.properties.getFreeColumns(apply.right()).stream()
            .allMatch(column -> isNarrow(column.type()))
        || !Plans.containsMatch(
            apply.right(),
            node -> node instanceof Expand && context.properties.isCorrelated(node))) {
      return Optional.empty();
    }
    return new LateralExpansion(context, apply.left())
        .replaceSingleRow(apply.right())
        .map(plan -> Plans.createFilter(plan, Expressions.getConjuncts(apply.condition())));
  }

  private static boolean isNarrow(SqlType type) {
    return switch (type.kind()) {
      case UUID, NAME, BYTE_CHAR -> true;
      case VARCHAR, CHAR -> type.precision() > 0 && type.precision() <= MAX_NARROW_TEXT_LENGTH;
      default ->
          switch (type.getPhysicalType()) {
            case LONG, DOUBLE, NUMERIC, INTERVAL -> true;
            default -> false;
          };
    };
  }

  /** The result also has the columns of the outer rows. */
  private Optional<PlanNode> replaceSingleRow(PlanNode node) {
    return switch (node) {
      case Values values when values.equals(Plans.createSingleRow()) -> Optional.of(outerRows);
      case Values values when values.rows().size() == 1 ->
          replaceSingleRow(DomainPushdown.toProjections(values, context));
      case Project project ->
          replaceSingleRow(project.input())
              .map(input -> Plans.extendProject(project, input, outerRows.getOutputColumns()));
      case Expand _, Filter _, Apply _ -> replaceInFirstInput(node);
      case Join join
          when join.kind() == JoinKind.INNER
              && isIndependent(join.left())
              && !isIndependent(join.right()) ->
          replaceInFirstInput(join.withInputs(List.of(join.right(), join.left())));
      case Join join
          when (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
              && isIndependent(join.right()) ->
          replaceInFirstInput(join);
      default -> Optional.empty();
    };
  }

  private Optional<PlanNode> replaceInFirstInput(PlanNode node) {
    return replaceSingleRow(node.getInputs().getFirst())
        .map(input -> Plans.replaceFirstInput(node, input));
  }

  /** Returns whether {@code node} may be evaluated once, even if there is no outer row. */
  private boolean isIndependent(PlanNode node) {
    return !context.properties.isCorrelated(node)
        && !context.properties.canFail(node)
        && !context.properties.isVolatile(node);
  }
}

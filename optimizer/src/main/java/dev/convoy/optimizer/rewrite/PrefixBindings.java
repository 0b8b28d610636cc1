package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;

/**
 * Truncates the outer text of a subquery's {@link PrefixTest} to the length of the longest prefix.
 * Texts that only differ beyond it then share a binding. A pattern with an inner wildcard needs the
 * whole text.
 */
final class PrefixBindings {
  private final RewriteContext context;
  private final PlanProperties properties;

  PrefixBindings(RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
  }

  PlanNode rewrite(PlanNode node) {
    if (!(node instanceof Apply apply) || properties.isVolatile(apply.right())) {
      return node;
    }
    for (PlanNode inner = apply.right();
        !inner.getInputs().isEmpty();
        inner = inner.getInputs().getFirst()) {
      if (inner instanceof Filter filter) {
        for (Expression conjunct : Expressions.getConjuncts(filter.predicate())) {
          PrefixTest test = PrefixTest.find(conjunct, context.factory);
          if (test != null && canTruncate(test, apply.left(), filter.input())) {
            return truncateText(apply, filter, test);
          }
        }
      }
    }
    return node;
  }

  private boolean canTruncate(PrefixTest test, PlanNode texts, PlanNode prefixes) {
    return !test.isExact().equals(Constant.FALSE)
        && test.text().type().kind() != TypeKind.CHAR
        && Predicates.isPure(test.text())
        && Predicates.isPure(test.prefix())
        && context.readsOutput(test.text(), texts)
        && context.isComputable(test.text(), texts)
        && context.readsOutput(test.prefix(), prefixes)
        && context.isComputable(test.prefix(), prefixes)
        && !properties.isCorrelated(prefixes)
        && !properties.canFail(prefixes)
        && RangeJoins.isRepeatable(prefixes);
  }

  private PlanNode truncateText(Apply apply, Filter filter, PrefixTest test) {
    Projection prefixes = context.createProjection(filter.input());
    Expression length =
        new Case(
            List.of(
                test.isExact(),
                context.createTotalCall("length", test.prefix()),
                new Constant(SqlType.INTEGER, (long) Integer.MAX_VALUE)));
    AggregateCall longest =
        context.createAggregate(
            "max",
            prefixes.addColumn(
                "length",
                Predicates.createGuarded(Predicates.createIsNotNull(test.prefix()), length)));
    PlanCopier.Copy maximum =
        PlanCopier.copy(
            Plans.createAggregate(prefixes.build(), List.of(), List.of(longest)), context.ids);
    Projection texts =
        context.createProjection(
            Plans.createJoin(JoinKind.LEFT, apply.left(), maximum.plan(), List.of()));
    Column start =
        texts.addColumn(
            "start",
            context.createTotalCall("left", test.text(), maximum.getColumn(longest.output())));
    Call original = (Call) test.conjunct();
    Expression truncated =
        context.createCall(original.function().name(), start, original.arguments().getLast());
    PlanNode matches =
        Plans.createFilter(
            filter.input(),
            Expressions.getConjuncts(filter.predicate()).stream()
                .map(conjunct -> conjunct.equals(original) ? truncated : conjunct)
                .toList());
    PlanNode subquery =
        Plans.rewriteBottomUp(
            apply.right(), inner -> Plans.isSameNode(inner, filter) ? matches : inner);
    return Predicates.readsAny(test.text(), properties.getFreeColumns(subquery))
        ? apply
        : apply.withInputs(List.of(texts.build(), subquery));
  }
}

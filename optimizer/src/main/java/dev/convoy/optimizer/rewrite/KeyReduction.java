package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Restricts an uncorrelated inner plan to the keys that outer rows have, by a semi join with their
 * domain below its aggregates and joins. The outer join repeats the equalities, so any subset of
 * them may be used here.
 */
final class KeyReduction {
  private final RewriteContext context;
  private final SpoolScan outerRows;
  private final Expression guard;

  KeyReduction(RewriteContext context, SpoolScan outerRows, Expression guard) {
    this.context = context;
    this.outerRows = outerRows;
    this.guard = guard;
  }

  /** {@code keys} compare an expression over {@code node} with one over the outer rows. */
  PlanNode reduce(PlanNode node, List<Comparison> keys) {
    return switch (node) {
      case Project project -> {
        Map<Column, Expression> definitions = Plans.getDefinitions(project);
        List<Comparison> inlined =
            keys.stream()
                .filter(key -> Expressions.isSmall(key.left()))
                .map(
                    key ->
                        new Comparison(
                            key.operator(),
                            Expressions.substitute(key.left(), definitions),
                            key.right()))
                .filter(key -> Predicates.isPure(key.left()) && !(key.left() instanceof Constant))
                .toList();
        yield reduceInput(node, 0, keys, inlined);
      }
      case Aggregate aggregate ->
          reduceInput(node, 0, keys, selectGroupingKeys(keys, aggregate.keys()));
      case Window window ->
          reduceInput(node, 0, keys, selectGroupingKeys(keys, window.partitionKeys()));
      case TopNPerKey top -> reduceInput(node, 0, keys, selectGroupingKeys(keys, top.keys()));
      case Filter filter when !(filter.input() instanceof Scan) -> reduceInput(node, 0, keys, keys);
      case Apply apply ->
          reduceInput(reduceNested(apply, keys), 0, keys, selectComputable(keys, apply.left()));
      case Join join when join.kind() != JoinKind.FULL -> {
        List<Comparison> leftKeys = selectComputable(keys, join.left());
        List<Comparison> rightKeys = selectComputable(keys, join.right());
        yield join.kind() == JoinKind.INNER && rightKeys.size() > leftKeys.size()
            ? reduceInput(node, 1, keys, rightKeys)
            : reduceInput(node, 0, keys, leftKeys);
      }
      default -> joinDomain(node, keys);
    };
  }

  /** Also restricts a nested subquery that is correlated by equality with a key. */
  private PlanNode reduceNested(Apply apply, List<Comparison> keys) {
    CorrelationLifter.Lifted lifted =
        CorrelationLifter.liftCorrelation(apply.right(), context).orElse(null);
    if (lifted == null) {
      return apply;
    }
    List<Comparison> nestedKeys = new ArrayList<>();
    for (Comparison link :
        Correlation.classify(lifted.conjuncts(), context.properties.getOutputColumns(lifted.plan()))
            .equalities()) {
      keys.stream()
          .filter(
              key ->
                  key.left().equals(link.right())
                      && link.operator() == ComparisonOperator.EQUAL
                      && Predicates.isPure(link.left()))
          .forEach(
              key ->
                  nestedKeys.add(
                      new Comparison(ComparisonOperator.EQUAL, link.left(), key.right())));
    }
    return nestedKeys.isEmpty()
        ? apply
        : apply.withInputs(
            List.of(
                apply.left(),
                Plans.createFilter(reduce(lifted.plan(), nestedKeys), lifted.conjuncts())));
  }

  private PlanNode reduceInput(
      PlanNode node, int inputIndex, List<Comparison> keys, List<Comparison> inputKeys) {
    if (inputKeys.isEmpty()) {
      return joinDomain(node, keys);
    }
    List<PlanNode> inputs = new ArrayList<>(node.getInputs());
    inputs.set(inputIndex, reduce(inputs.get(inputIndex), inputKeys));
    return node.withInputs(List.copyOf(inputs));
  }

  private static List<Comparison> selectGroupingKeys(
      List<Comparison> keys, List<Column> groupingKeys) {
    return keys.stream()
        .filter(key -> key.left() instanceof Column column && groupingKeys.contains(column))
        .toList();
  }

  private List<Comparison> selectComputable(List<Comparison> keys, PlanNode input) {
    return keys.stream().filter(key -> context.isComputable(key.left(), input)).toList();
  }

  private PlanNode joinDomain(PlanNode node, List<Comparison> keys) {
    Domain.Bound instance =
        Domain.createForKeys(
                outerRows, guard, keys.stream().map(Comparison::right).toList(), context)
            .createInstance();
    return Plans.createJoin(
        JoinKind.SEMI,
        node,
        instance.plan(),
        IntStream.range(0, keys.size())
            .mapToObj(
                index ->
                    new Comparison(
                        keys.get(index).operator(),
                        keys.get(index).left(),
                        instance.bindings().get(index)))
            .toList());
  }
}

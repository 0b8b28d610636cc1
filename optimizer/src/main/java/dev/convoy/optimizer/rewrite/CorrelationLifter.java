package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Rewrites a correlated subtree R as a filter over an uncorrelated plan, so that R can be evaluated
 * once for all keys, without a domain. A conjunct passes an aggregate, window or limit only if it
 * is an equality, whose inner operand then becomes a key. It never passes an expression that can
 * fail, which would then be evaluated on rows that no outer row selects.
 */
final class CorrelationLifter {
  /**
   * The subtree equals {@code plan} filtered by {@code conjuncts}; {@code plan} may have additional
   * columns.
   */
  record Lifted(PlanNode plan, List<Expression> conjuncts) {}

  private final RewriteContext context;
  private final PlanProperties properties;
  private final Set<Column> outerColumns;

  private CorrelationLifter(RewriteContext context, Set<Column> outerColumns) {
    this.context = context;
    this.properties = context.properties;
    this.outerColumns = outerColumns;
  }

  static Optional<Lifted> liftCorrelation(PlanNode plan, RewriteContext context) {
    return new CorrelationLifter(context, context.properties.getFreeColumns(plan)).lift(plan);
  }

  /**
   * Lifts the conjuncts on those of {@code candidates} that occur in no equality, and leaves all
   * other correlation in the plan. Such columns then need not be in a domain, where they would
   * multiply the inner rows.
   */
  static Lifted liftInequalities(
      PlanNode plan, Collection<Column> candidates, RewriteContext context) {
    Lifted result = new Lifted(plan, List.of());
    for (Column column : candidates) {
      Lifted next = new CorrelationLifter(context, Set.of(column)).lift(result.plan()).orElse(null);
      if (next != null
          && Correlation.classify(
                  next.conjuncts(), context.properties.getOutputColumns(next.plan()))
              .equalities()
              .isEmpty()) {
        result =
            new Lifted(
                next.plan(), ImmutableLists.concatenate(result.conjuncts(), next.conjuncts()));
      }
    }
    return result;
  }

  private Optional<Lifted> lift(PlanNode node) {
    if (!readsOuter(node)) {
      return Optional.of(new Lifted(node, List.of()));
    }
    if (properties.isVolatile(node)) {
      return Optional.empty();
    }
    return switch (node) {
      case Filter filter ->
          lift(filter.input())
              .map(input -> liftConjuncts(input, Expressions.getConjuncts(filter.predicate())));
      case Join join when join.kind() == JoinKind.INNER -> liftInnerJoin(join);
      case Join join when join.kind() == JoinKind.FULL -> Optional.empty();
      case Join join -> readsOuter(join.right()) ? liftSemiJoin(join) : liftFirstInput(node);
      case Apply apply -> liftApply(apply);
      case Project _, Sort _ -> liftFirstInput(node);
      case Aggregate aggregate ->
          aggregate.keys().isEmpty()
              ? Optional.empty()
              : liftByKeys(
                  node,
                  (input, keys) ->
                      Plans.createAggregate(
                          input,
                          ImmutableLists.concatenate(aggregate.keys(), keys),
                          aggregate.aggregates()));
      case Window window ->
          liftByKeys(
              node,
              (input, keys) ->
                  new Window(
                      input,
                      prependKeys(keys, window.partitionKeys()),
                      window.order(),
                      window.calls()));
      case TopNPerKey top ->
          liftByKeys(
              node,
              (input, keys) ->
                  new TopNPerKey(input, prependKeys(keys, top.keys()), top.order(), top.count()));
      case Limit limit ->
          liftByKeys(
              node,
              (input, keys) ->
                  keys.isEmpty()
                      ? limit.withInputs(List.of(input))
                      : Limits.applyPerKey(limit, input, keys, context));
      case UnionAll union -> liftUnion(union);
      case Scan _,
          Values _,
          RecursiveUnion _,
          WorkTableScan _,
          Expand _,
          With _,
          SpoolScan _,
          RangeGroupJoin _,
          AsOfJoin _,
          RangeSelfJoin _,
          RangeCollapse _,
          RangeSlices _,
          RangeDeviations _,
          Choice _,
          HashJoin _,
          Exchange _ ->
          Optional.empty();
    };
  }

  static List<Column> prependKeys(List<Column> first, List<Column> second) {
    return ImmutableLists.concatenate(first, second).stream().distinct().toList();
  }

  private boolean readsOuter(PlanNode node) {
    return !Collections.disjoint(properties.getFreeColumns(node), outerColumns);
  }

  private Lifted liftConjuncts(Lifted input, List<Expression> conjuncts) {
    List<Expression> lifted = new ArrayList<>(input.conjuncts());
    List<Expression> kept = new ArrayList<>();
    conjuncts.forEach(
        conjunct ->
            (Predicates.readsAny(conjunct, outerColumns) || ExpressionFailures.hasRaise(conjunct)
                    ? lifted
                    : kept)
                .add(conjunct));
    return new Lifted(Plans.createFilter(input.plan(), kept), lifted);
  }

  private boolean blocksLifting(PlanNode node) {
    return PlanProperties.canNodeFail(node)
        || !Collections.disjoint(NodeExpressions.getReadColumns(node), outerColumns);
  }

  /** Lifts through a node that treats each row of its first input separately. */
  private Optional<Lifted> liftFirstInput(PlanNode node) {
    if (blocksLifting(node)) {
      return Optional.empty();
    }
    return lift(node.getInputs().getFirst())
        .map(
            input -> {
              Set<Column> columns = Predicates.getColumns(input.conjuncts());
              columns.retainAll(properties.getOutputColumns(input.plan()));
              return new Lifted(
                  node instanceof Project project
                      ? Plans.extendProject(project, input.plan(), columns)
                      : Plans.replaceFirstInput(node, input.plan()),
                  input.conjuncts());
            });
  }

  private Optional<Lifted> liftByKeys(
      PlanNode node, BiFunction<PlanNode, List<Column>, PlanNode> rebuilder) {
    if (blocksLifting(node)) {
      return Optional.empty();
    }
    return lift(node.getInputs().getFirst())
        .flatMap(
            input -> {
              Correlation correlation =
                  Correlation.classify(
                      input.conjuncts(), properties.getOutputColumns(input.plan()));
              if (!correlation.hasOnlyEqualities()) {
                return Optional.empty();
              }
              Projection projection = context.createProjection(input.plan());
              List<Comparison> equalities = correlation.projectEqualities(projection);
              return Optional.of(
                  new Lifted(
                      rebuilder.apply(projection.build(), Correlation.getInnerKeys(equalities)),
                      ImmutableLists.concatenate(correlation.outerConjuncts(), equalities)));
            });
  }

  /**
   * Requires that each branch has equalities with the same outer values, and no other correlation.
   */
  private Optional<Lifted> liftUnion(UnionAll union) {
    List<Comparison> keys = new ArrayList<>();
    List<PlanNode> branches = new ArrayList<>();
    List<List<Column>> branchColumns = new ArrayList<>();
    for (int index = 0; index < union.inputs().size(); index++) {
      Lifted branch = lift(union.inputs().get(index)).orElse(null);
      if (branch == null || !branch.conjuncts().stream().allMatch(Predicates::isPure)) {
        return Optional.empty();
      }
      Projection rows = context.createProjection(branch.plan());
      List<Comparison> equalities =
          new ArrayList<>(
              Correlation.classify(branch.conjuncts(), properties.getOutputColumns(branch.plan()))
                  .projectEqualities(rows));
      if (index == 0) {
        equalities.forEach(
            key ->
                keys.add(
                    new Comparison(
                        key.operator(), context.copyColumn((Column) key.left()), key.right())));
      }
      List<Column> sources = new ArrayList<>();
      for (Comparison key : keys) {
        equalities.stream()
            .filter(
                own ->
                    own.operator() == key.operator()
                        && own.right().equals(key.right())
                        && own.left().type().equals(key.left().type()))
            .findFirst()
            .filter(equalities::remove)
            .ifPresent(own -> sources.add((Column) own.left()));
      }
      if (sources.size() != keys.size() || sources.size() != branch.conjuncts().size()) {
        return Optional.empty();
      }
      branches.add(rows.build());
      branchColumns.add(ImmutableLists.concatenate(union.inputColumns().get(index), sources));
    }
    return Optional.of(
        new Lifted(
            new UnionAll(
                List.copyOf(branches),
                ImmutableLists.concatenate(union.columns(), Correlation.getInnerKeys(keys)),
                List.copyOf(branchColumns)),
            List.copyOf(keys)));
  }

  private Optional<Lifted> liftApply(Apply apply) {
    if (!readsOuter(apply.right())) {
      return properties.canFail(apply.right()) ? Optional.empty() : liftFirstInput(apply);
    }
    boolean readsLeft =
        !Collections.disjoint(
            properties.getFreeColumns(apply.right()), properties.getOutputColumns(apply.left()));
    return readsLeft || properties.canFail(apply.right())
        ? Optional.empty()
        : lift(Plans.toJoin(apply));
  }

  private Optional<Lifted> liftInnerJoin(Join join) {
    return lift(join.left())
        .flatMap(
            left ->
                lift(join.right())
                    .map(
                        right -> {
                          List<Expression> conjuncts =
                              new ArrayList<>(Expressions.getConjuncts(join.condition()));
                          // a = outer and b = outer imply a = b, without which the join could
                          // become a cross product.
                          for (Comparison leftKey :
                              Correlation.classify(
                                      left.conjuncts(), properties.getOutputColumns(left.plan()))
                                  .equalities()) {
                            for (Comparison rightKey :
                                Correlation.classify(
                                        right.conjuncts(),
                                        properties.getOutputColumns(right.plan()))
                                    .equalities()) {
                              if (leftKey.right().equals(rightKey.right())
                                  && leftKey.operator() == rightKey.operator()) {
                                conjuncts.add(
                                    new Comparison(
                                        leftKey.operator(), leftKey.left(), rightKey.left()));
                              }
                            }
                          }
                          return liftConjuncts(
                              new Lifted(
                                  Plans.createJoin(
                                      JoinKind.INNER, left.plan(), right.plan(), List.of()),
                                  ImmutableLists.concatenate(left.conjuncts(), right.conjuncts())),
                              conjuncts);
                        }));
  }

  /** A semi join on equalities is an inner join with the distinct keys of its right input. */
  private Optional<Lifted> liftSemiJoin(Join join) {
    Correlation correlation =
        Correlation.classify(
            Expressions.getConjuncts(join.condition()), properties.getOutputColumns(join.right()));
    if (join.kind() != JoinKind.SEMI) {
      return Optional.empty();
    }
    if (properties.hasAtMostOneMatch(join.right(), join.condition())) {
      return liftInnerJoin(join);
    }
    if (!correlation.hasOnlyEqualities() || correlation.equalities().isEmpty()) {
      return Optional.empty();
    }
    Projection right = context.createProjection(join.right());
    List<Comparison> equalities = correlation.projectEqualities(right);
    return liftInnerJoin(
        Plans.createJoin(
            JoinKind.INNER,
            join.left(),
            Plans.createAggregate(right.build(), Correlation.getInnerKeys(equalities), List.of()),
            ImmutableLists.concatenate(correlation.outerConjuncts(), equalities)));
  }
}

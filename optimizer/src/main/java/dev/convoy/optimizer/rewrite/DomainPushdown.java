package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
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
import dev.convoy.types.Cancellation;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * The general unnesting: it pushes a domain D down a correlated subtree R. Invariant: for each d in
 * D, the rows of the result with binding d are exactly R(d). A nested Apply stays an Apply, whose
 * right input then reads the binding from its left input; so domains of different levels are never
 * crossed.
 */
final class DomainPushdown {
  private final RewriteContext context;
  private final PlanProperties properties;
  private final Domain domain;
  private final RangeJoins rangeJoins;

  /**
   * Whether range joins read the inner rows of all keys, and also replace a range under GROUP BY.
   */
  private final boolean joinsAllKeys;

  DomainPushdown(RewriteContext context, Domain domain, boolean joinsAllKeys) {
    this.joinsAllKeys = joinsAllKeys;
    this.context = context;
    this.properties = context.properties;
    this.domain = domain;
    this.rangeJoins = new RangeJoins(context);
  }

  Domain.Bound push(PlanNode node) {
    Cancellation.checkCancellation();
    if (!properties.isCorrelated(node)) {
      Domain.Bound instance = domain.createInstance();
      return new Domain.Bound(
          Plans.createJoin(
              JoinKind.INNER, domain.suppressUnreachedErrors(node), instance.plan(), List.of()),
          instance.bindings());
    }
    return switch (node) {
      case Values values -> push(toProjections(values, context));

      case Filter _, Sort _, Expand _ ->
          pushIntoFirstInput(node, (input, _) -> Plans.replaceFirstInput(node, input));
      case Project project ->
          pushIntoFirstInput(
              node, (input, bindings) -> Plans.extendProject(project, input, bindings));
      case Aggregate aggregate -> pushIntoAggregate(aggregate);
      case Window window ->
          pushIntoFirstInput(
              node,
              (input, bindings) ->
                  new Window(
                      input,
                      CorrelationLifter.prependKeys(bindings, window.partitionKeys()),
                      window.order(),
                      window.calls()));
      case TopNPerKey top ->
          pushIntoFirstInput(
              node,
              (input, bindings) ->
                  new TopNPerKey(
                      input,
                      CorrelationLifter.prependKeys(bindings, top.keys()),
                      top.order(),
                      top.count()));
      case Limit limit ->
          PlanProperties.canNodeFail(limit)
              ? push(Limits.lowerVariableLimit(limit, context))
              : pushIntoLimit(limit);
      case Join join -> pushIntoJoin(join);
      case Apply apply ->
          pushIntoFirstInput(
              node,
              (left, bindings) ->
                  node.withInputs(
                      List.of(
                          left,
                          Plans.substitute(apply.right(), domain.getReplacements(bindings)))));
      case UnionAll union -> pushIntoUnion(union);
      case RecursiveUnion union ->
          CorrelatedRecursion.pushDomain(union, domain, this::push, context);
      case With with -> pushIntoWith(with);
      case Scan _,
          SpoolScan _,
          WorkTableScan _,
          RangeGroupJoin _,
          AsOfJoin _,
          RangeSelfJoin _,
          RangeCollapse _,
          RangeSlices _,
          RangeDeviations _,
          Choice _,
          HashJoin _,
          Exchange _ ->
          throw new IllegalArgumentException(
              "unexpected correlated node: " + node.getClass().getSimpleName());
    };
  }

  /** Returns {@code values} as one projection per row. */
  static PlanNode toProjections(Values values, RewriteContext context) {
    List<PlanNode> branches = new ArrayList<>();
    for (List<Expression> row : values.rows()) {
      branches.add(
          new Project(
              Plans.createSingleRow(),
              IntStream.range(0, row.size())
                  .mapToObj(
                      index -> {
                        Column column = values.columns().get(index);
                        return new Assignment(
                            values.rows().size() == 1 ? column : context.copyColumn(column),
                            row.get(index));
                      })
                  .toList()));
    }
    return branches.size() == 1
        ? branches.getFirst()
        : new UnionAll(
            List.copyOf(branches),
            values.columns(),
            branches.stream().map(PlanNode::getOutputColumns).toList());
  }

  private Domain.Bound pushIntoFirstInput(
      PlanNode node, BiFunction<PlanNode, List<Column>, PlanNode> rebuilder) {
    Domain.Bound input = push(node.getInputs().getFirst());
    return bind(rebuilder.apply(input.plan(), input.bindings()), input.bindings());
  }

  /** Replaces the outer references in the expressions of {@code node} itself. */
  private Domain.Bound bind(PlanNode node, List<Column> bindings) {
    Map<Column, Column> replacements = domain.getReplacements(bindings);
    return new Domain.Bound(
        NodeExpressions.mapExpressions(
            node, expression -> Expressions.substitute(expression, replacements)),
        bindings);
  }

  private Domain.Bound pushIntoAggregate(Aggregate aggregate) {
    GroupedRanges grouped =
        joinsAllKeys ? GroupedRanges.find(aggregate, context).orElse(null) : null;
    if (grouped != null) {
      return joinByRange(grouped.range(), grouped::createJoin);
    }
    if (!aggregate.keys().isEmpty()) {
      return pushIntoFirstInput(
          aggregate,
          (input, bindings) ->
              Plans.createAggregate(
                  input,
                  ImmutableLists.concatenate(bindings, aggregate.keys()),
                  aggregate.aggregates()));
    }
    RangeCorrelation range = rangeJoins.findForAggregate(aggregate, Constant.TRUE).orElse(null);
    if (range != null) {
      return joinByRange(
          range, (left, bound) -> rangeJoins.createGroupJoin(left, bound, aggregate.aggregates()));
    }
    // A binding without input rows still has a result row.
    EmptyGroups groups = EmptyGroups.prepare(aggregate.aggregates(), context);
    Domain.Bound input = push(aggregate.input());
    Domain.Bound instance = domain.createInstance();
    Join join =
        Plans.createJoin(
            JoinKind.LEFT,
            instance.plan(),
            Plans.createAggregate(input.plan(), input.bindings(), groups.calls()),
            domain.createMatch(instance.bindings(), input.bindings()));
    return new Domain.Bound(groups.restore(join), instance.bindings());
  }

  private Domain.Bound pushIntoLimit(Limit limit) {
    // Bindings that differ only in columns that the limit does not read would each join all rows of
    // their key.
    CorrelationLifter.Lifted lifted =
        properties.getFreeColumns(limit).containsAll(Predicates.getColumns(domain.getExpressions()))
            ? null
            : CorrelationLifter.liftCorrelation(limit, context).orElse(null);
    if (lifted != null && lifted.conjuncts().stream().allMatch(Predicates::isPure)) {
      List<Comparison> keys =
          Correlation.classify(lifted.conjuncts(), properties.getOutputColumns(lifted.plan()))
              .equalities();
      return push(
          Plans.createFilter(
              domain
                  .reduceInner(new RangeCorrelation(lifted.plan(), Constant.TRUE, keys, List.of()))
                  .inner(),
              lifted.conjuncts()));
    }
    RangeCorrelation range = rangeJoins.findForLimit(limit, Constant.TRUE).orElse(null);
    if (range == null) {
      return pushIntoFirstInput(
          limit, (input, bindings) -> Limits.applyPerKey(limit, input, bindings, context));
    }
    Domain.Bound leading =
        joinByRange(
            range,
            (left, bound) ->
                new Filter(
                    rangeJoins.createAsOfJoin(left, bound, limit),
                    Predicates.createIsNotNull(range.getPosition())));
    return Limits.getOffset(limit) == 0
        ? leading
        : new Domain.Bound(
            Limits.applyPerKey(limit, leading.plan(), leading.bindings(), context),
            leading.bindings());
  }

  private Domain.Bound joinByRange(
      RangeCorrelation range, BiFunction<PlanNode, RangeCorrelation, PlanNode> joiner) {
    Domain.Bound instance = domain.createInstance();
    return new Domain.Bound(
        joiner.apply(
            instance.plan(),
            (joinsAllKeys
                    ? range.withInner(domain.suppressUnreachedErrors(range.inner()))
                    : domain.reduceInner(range))
                .substitute(domain.getReplacements(instance.bindings()))),
        instance.bindings());
  }

  private Domain.Bound pushIntoJoin(Join join) {
    if (join.kind() == JoinKind.FULL) {
      return pushIntoFullJoin(join);
    }
    boolean prefersRight =
        join.kind() == JoinKind.INNER
            && getSelectivityRank(join.right()) > getSelectivityRank(join.left());
    Domain.Bound first = push(prefersRight ? join.right() : join.left());
    PlanNode other = prefersRight ? join.left() : join.right();
    // Lifting the other input's correlation into the condition saves a second join with the domain.
    CorrelationLifter.Lifted second =
        CorrelationLifter.liftCorrelation(other, context)
            .map(
                lifted ->
                    new CorrelationLifter.Lifted(
                        domain.suppressUnreachedErrors(lifted.plan()), lifted.conjuncts()))
            .orElseGet(
                () -> {
                  Domain.Bound pushed = push(other);
                  return new CorrelationLifter.Lifted(
                      pushed.plan(), domain.createMatch(first.bindings(), pushed.bindings()));
                });
    Expression condition =
        Expressions.createConjunction(
            ImmutableLists.concatenate(second.conjuncts(), List.of(join.condition())));
    return bind(
        new Join(join.kind(), first.plan(), second.plan(), condition, join.mark()),
        first.bindings());
  }

  /**
   * Ranks the inputs of an inner join: the domain joins best with one that has an equality
   * correlation.
   */
  private int getSelectivityRank(PlanNode input) {
    if (!properties.isCorrelated(input)) {
      return 0;
    }
    Set<Column> free = properties.getFreeColumns(input);
    boolean hasEquality =
        Plans.containsMatch(
            input,
            node ->
                node instanceof Filter filter
                    && Correlation.classify(
                            Expressions.getConjuncts(filter.predicate()),
                            properties.getOutputColumns(filter))
                        .equalities()
                        .stream()
                        .anyMatch(key -> Predicates.readsAny(key.right(), free)));
    return hasEquality ? 2 : 1;
  }

  private Domain.Bound pushIntoFullJoin(Join join) {
    Domain.Bound left = push(join.left());
    Domain.Bound right = push(join.right());
    Expression condition =
        Expressions.createConjunction(
            ImmutableLists.concatenate(
                domain.createMatch(left.bindings(), right.bindings()), List.of(join.condition())));
    Projection projection =
        context.createProjection(
            bind(
                    new Join(JoinKind.FULL, left.plan(), right.plan(), condition, null),
                    left.bindings())
                .plan());
    List<Column> bindings =
        IntStream.range(0, left.bindings().size())
            .mapToObj(
                index ->
                    projection.addColumn(
                        left.bindings().get(index).name(),
                        new Coalesce(
                            List.of(left.bindings().get(index), right.bindings().get(index)))))
            .toList();
    return new Domain.Bound(projection.build(), bindings);
  }

  private Domain.Bound pushIntoUnion(UnionAll union) {
    List<Domain.Bound> branches = union.inputs().stream().map(this::push).toList();
    List<Column> bindings =
        branches.getFirst().bindings().stream().map(context::copyColumn).toList();
    List<List<Column>> inputColumns =
        IntStream.range(0, branches.size())
            .mapToObj(
                index ->
                    ImmutableLists.concatenate(
                        union.inputColumns().get(index), branches.get(index).bindings()))
            .toList();
    return new Domain.Bound(
        new UnionAll(
            branches.stream().map(Domain.Bound::plan).toList(),
            ImmutableLists.concatenate(union.columns(), bindings),
            inputColumns),
        bindings);
  }

  /**
   * A correlated producer is unnested once. Each of its scans then selects the rows of the current
   * binding.
   */
  private Domain.Bound pushIntoWith(With with) {
    if (!properties.isCorrelated(with.producer())) {
      Domain.Bound body = push(with.body());
      return new Domain.Bound(
          new With(with.spoolId(), domain.suppressUnreachedErrors(with.producer()), body.plan()),
          body.bindings());
    }
    Domain.Bound producer = push(with.producer());
    int spoolId = context.ids.allocateId();
    properties.registerSpool(spoolId, producer.plan());
    Domain.Bound body =
        push(
            Plans.rewriteBottomUp(
                with.body(),
                node -> {
                  if (!(node instanceof SpoolScan scan) || scan.spoolId() != with.spoolId()) {
                    return node;
                  }
                  List<Column> bindings =
                      producer.bindings().stream().map(context::copyColumn).toList();
                  return Plans.createFilter(
                      new SpoolScan(
                          spoolId,
                          ImmutableLists.concatenate(scan.columns(), bindings),
                          ImmutableLists.concatenate(scan.producerColumns(), producer.bindings())),
                      domain.createMatch(domain.getExpressions(), bindings));
                }));
    return new Domain.Bound(new With(spoolId, producer.plan(), body.plan()), body.bindings());
  }
}

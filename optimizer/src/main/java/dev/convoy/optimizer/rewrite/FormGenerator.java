package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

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
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.property.PlanProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Lists the equivalent forms of one Apply that has no free columns, best guess first. */
final class FormGenerator {
  private final RewriteContext context;
  private final PlanProperties properties;
  private final Apply apply;
  private final SpoolScan outerRows;

  /** The left input of {@code apply} is {@code outerRows}, and its guard is TRUE or a column. */
  FormGenerator(RewriteContext context, Apply apply, SpoolScan outerRows) {
    this.context = context;
    this.properties = context.properties;
    this.apply = apply;
    this.outerRows = outerRows;
  }

  List<Form> generateForms() {
    return CorrelationLifter.liftCorrelation(apply.right(), context)
        .map(this::createLiftedForms)
        .or(this::createRangeGroupJoinForms)
        .or(this::createAsOfJoinForms)
        .orElseGet(
            () ->
                Plans.containsMatch(
                        apply.right(),
                        node ->
                            node instanceof Aggregate aggregate
                                && GroupedRanges.find(aggregate, context).isPresent())
                    ? List.of(createDomainForm(), createDomainForm(true))
                    : List.of(createDomainForm()));
  }

  /**
   * Returns the forms of an aggregate over a range of dates, whose Apply has a condition on the
   * result.
   */
  List<Form> generateThresholdForms() {
    return List.of(generateFilteredForms().getFirst(), createDomainForm(), createDomainForm(true));
  }

  /** Returns the forms that test the condition on each outer row with its result. */
  private List<Form> generateFilteredForms() {
    Apply scalar =
        new Apply(apply.kind(), outerRows, apply.right(), Constant.TRUE, null, apply.guard());
    return new FormGenerator(context, scalar, outerRows)
        .generateForms().stream()
            .map(form -> new Form(form.strategies(), new Filter(form.plan(), apply.condition())))
            .toList();
  }

  /** Returns the forms of a range aggregate whose condition is that of {@code average}. */
  List<Form> generateForms(BoundedAverage average) {
    List<Form> forms = new ArrayList<>(generateFilteredForms());
    new RangeJoins(context)
        .findForAggregate((Aggregate) apply.right(), apply.guard())
        .filter(range -> !properties.canFail(range.inner()))
        .flatMap(range -> average.createPlan(outerRows, range))
        .ifPresent(plan -> forms.add(new Form(List.of("bounded_average"), plan)));
    return forms;
  }

  private Optional<List<Form>> createRangeGroupJoinForms() {
    if (!(Plans.findScalarAggregate(apply) instanceof Aggregate aggregate)) {
      return Optional.empty();
    }
    RangeJoins joins = new RangeJoins(context);
    return joins
        .findForAggregate(aggregate, apply.guard())
        .map(
            range -> {
              List<Form> forms =
                  new ArrayList<>(
                      createRangeForms(
                          "range_group_join",
                          range,
                          variant ->
                              joins.createGroupJoin(outerRows, variant, aggregate.aggregates())));
              CommonTotals.createGroupJoin(outerRows, range, aggregate.aggregates(), context)
                  .ifPresent(plan -> forms.add(1, new Form(CommonTotals.STRATEGIES, plan)));
              UniqueKeyJoin.findOuterKey(outerRows, range.equalities(), context)
                  .filter(_ -> !properties.canFail(range.inner()))
                  .map(
                      key ->
                          UniqueKeyJoin.createPlan(
                              outerRows, key, range, aggregate.aggregates(), context))
                  .ifPresent(plan -> forms.add(new Form(UniqueKeyJoin.STRATEGIES, plan)));
              return forms;
            });
  }

  private Optional<List<Form>> createAsOfJoinForms() {
    List<PlanNode> path = new ArrayList<>();
    PlanNode node = apply.right();
    while (node instanceof Project || (node instanceof Filter && apply.kind() == JoinKind.INNER)) {
      path.add(node);
      node = node.getInputs().getFirst();
    }
    boolean isSupported =
        apply.kind() == JoinKind.INNER
            || (apply.kind() == JoinKind.LEFT && apply.condition().equals(Constant.TRUE));
    if (!isSupported || !(node instanceof Limit limit) || Limits.getOffset(limit) != 0) {
      return Optional.empty();
    }
    RangeJoins joins = new RangeJoins(context);
    return joins
        .findForLimit(limit, apply.guard())
        .map(
            range ->
                createRangeForms(
                    "as_of_join",
                    range,
                    variant -> {
                      Expression isMatched = Predicates.createIsNotNull(range.getPosition());
                      PlanNode plan =
                          Plans.createFilter(
                              joins.createAsOfJoin(outerRows, variant, limit),
                              apply.kind() == JoinKind.INNER ? List.of(isMatched) : List.of());
                      for (PlanNode step : path.reversed()) {
                        plan =
                            step instanceof Project project
                                ? Plans.appendGuarded(plan, project, isMatched)
                                : Plans.replaceFirstInput(step, plan);
                      }
                      return Plans.createFilter(plan, List.of(apply.condition()));
                    }));
  }

  /**
   * With few distinct positions there are few bindings, so the range join is cheaper on the domain
   * than on the outer rows.
   */
  private List<Form> createRangeForms(
      String strategy, RangeCorrelation range, Function<RangeCorrelation, PlanNode> joiner) {
    Form direct =
        new Form(
            List.of(strategy),
            joiner.apply(range.withInner(suppressUnreachedErrors(range.inner()))));
    return List.of(
        direct,
        range.hasCoarsePosition() || range.equalities().isEmpty()
            ? createDomainForm()
            : new Form(Form.DOMAIN, joiner.apply(createEmptyDomain().reduceInner(range))));
  }

  private Domain createEmptyDomain() {
    return Domain.createForKeys(outerRows, apply.guard(), List.of(), context);
  }

  private List<Form> createLiftedForms(CorrelationLifter.Lifted lifted) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(apply.guard()));
    conjuncts.addAll(lifted.conjuncts());
    conjuncts.addAll(Expressions.getConjuncts(apply.condition()));

    Correlation correlation =
        Correlation.classify(conjuncts, properties.getOutputColumns(lifted.plan()));
    PlanNode inner = suppressUnreachedErrors(lifted.plan());
    List<Form> forms = new ArrayList<>();
    if (!canSummarize(inner, correlation)) {
      addJoinForms(inner, correlation, forms);
    } else {
      // For <>, the first or second inner row of a key usually matches, so the plain join is linear
      // too. So it is if each inner row meets at most one outer row.
      if ((correlation.inequalities().getFirst().operator() == ComparisonOperator.NOT_EQUAL
              && !correlation.equalities().isEmpty())
          || UniqueKeyJoin.findOuterKey(outerRows, correlation.equalities(), context).isPresent()) {
        addJoinForms(inner, correlation, forms);
      }
      addSummaryForms(inner, correlation, forms);
    }
    if (correlation.equalities().isEmpty()
        && properties.isCorrelated(apply.right())
        && !canSummarize(inner, correlation)) {
      forms.add(createDomainForm());
    }
    return forms;
  }

  private void addJoinForms(PlanNode inner, Correlation correlation, List<Form> forms) {
    forms.add(new Form(Form.UNNEST, createJoin(inner, correlation.getConjuncts())));
    if (!correlation.equalities().isEmpty()) {
      KeyReduction reduction =
          new KeyReduction(
              context, outerRows, Expressions.createConjunction(correlation.outerConjuncts()));
      forms.add(
          new Form(
              Form.DOMAIN,
              createJoin(
                  reduction.reduce(inner, correlation.equalities()), correlation.getConjuncts())));
    }
  }

  /** Returns whether the Apply tests for existence under equalities and one inequality. */
  private boolean canSummarize(PlanNode inner, Correlation correlation) {
    Mark mark = apply.mark();
    boolean testsExistence =
        mark == null
            ? apply.kind() == JoinKind.SEMI || apply.kind() == JoinKind.ANTI
            : mark.test().equals(Constant.TRUE);
    return testsExistence
        && correlation.inequalities().size() == 1
        && correlation.residual().isEmpty()
        && !properties.hasAtMostOneMatch(
            inner, Expressions.createConjunction(correlation.equalities()));
  }

  private void addSummaryForms(PlanNode inner, Correlation correlation, List<Form> forms) {
    Comparison bound = correlation.inequalities().getFirst();
    Projection input = context.createProjection(inner);
    List<Comparison> equalities = correlation.projectEqualities(input);
    ExtremeSummary summary =
        ExtremeSummary.create(
            bound.operator(), input.addColumn("value", bound.left()), bound.right(), context);
    addJoinForms(
        Plans.createAggregate(input.build(), Correlation.getInnerKeys(equalities), summary.calls()),
        new Correlation(
            correlation.outerConjuncts(), equalities, List.of(), List.of(summary.hasMatch())),
        forms);
  }

  private PlanNode suppressUnreachedErrors(PlanNode inner) {
    boolean isAlwaysReached =
        apply.guard().equals(Constant.TRUE)
            && Plans.hasExactlyOneRow(requireNonNull(properties.findProducer(outerRows.spoolId())));
    return isAlwaysReached ? inner : createEmptyDomain().suppressUnreachedErrors(inner);
  }

  private Form createDomainForm() {
    return createDomainForm(false);
  }

  /** If {@code joinsAllKeys}, the bindings meet the inner rows of a range only in a range join. */
  private Form createDomainForm(boolean joinsAllKeys) {
    boolean hasNestedSubquery = Plans.containsMatch(apply.right(), Apply.class::isInstance);
    CorrelationLifter.Lifted lifted =
        CorrelationLifter.liftInequalities(
            apply.right(),
            hasNestedSubquery ? properties.getFreeColumns(apply.right()) : Set.of(),
            context);
    // An equality of the condition, such as that of IN, joins the domain; without it that join
    // could be a cross product.
    List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(apply.condition()));
    List<Expression> keys =
        conjuncts.stream()
            .filter(
                conjunct ->
                    Predicates.isPure(conjunct)
                        && !Correlation.classify(
                                List.of(conjunct), properties.getOutputColumns(apply.right()))
                            .equalities()
                            .isEmpty())
            .toList();
    conjuncts.removeAll(keys);
    conjuncts.addAll(0, lifted.conjuncts());
    PlanNode right =
        keys.isEmpty()
            ? lifted.plan()
            : new PredicatePushdown(context).rewrite(Plans.createFilter(lifted.plan(), keys));
    conjuncts.addAll(0, Expressions.getConjuncts(apply.guard()));
    // An outer row that fails a conjunct on outer columns has no match, so it needs no binding.
    Expression guard =
        Expressions.createConjunction(
            Correlation.classify(conjuncts, properties.getOutputColumns(right)).outerConjuncts());
    Domain domain =
        Domain.createForBindings(outerRows, guard, properties.getFreeColumns(right), context);
    Domain.Bound inner = new DomainPushdown(context, domain, joinsAllKeys).push(right);
    conjuncts.addAll(0, domain.createMatch(domain.getExpressions(), inner.bindings()));

    return new Form(
        joinsAllKeys ? List.of("domain_range_join") : Form.DOMAIN,
        createJoin(
            inner.plan(),
            Correlation.classify(conjuncts, properties.getOutputColumns(inner.plan()))
                .getConjuncts()));
  }

  private PlanNode createJoin(PlanNode inner, List<Expression> conjuncts) {
    Join join =
        new Join(
            apply.kind(), outerRows, inner, Expressions.createConjunction(conjuncts), apply.mark());
    return new PerKeyEvaluation(context).narrowComparisons(join);
  }
}

package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.Cancellation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Replaces each Apply, outermost first, by a Choice of its forms. The forms share the outer input.
 * Each form has its own copy of the nested subqueries, so above the innermost levels a form commits
 * the levels below it to its own kind: the plan grows linearly with the nesting depth.
 */
final class Unnester {
  /** The number of innermost nesting levels for which all combinations of forms are generated. */
  private static final int EXHAUSTIVE_LEVEL_COUNT = 2;

  private enum Mode {
    ALL_FORMS,
    WITH_DOMAIN,
    WITHOUT_DOMAIN
  }

  private final RewriteContext context;
  private final PlanProperties properties;
  private final Set<PlanNode> duplicateInsensitive =
      Collections.newSetFromMap(new IdentityHashMap<>());

  Unnester(RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
  }

  PlanNode rewrite(PlanNode plan, Collection<Column> required) {
    return unnest(plan, new HashSet<>(required), Mode.ALL_FORMS);
  }

  private PlanNode unnest(PlanNode node, Set<Column> required, Mode mode) {
    Cancellation.checkCancellation();
    if (node instanceof With with) {
      properties.registerSpool(with.spoolId(), with.producer());
      return new With(
          with.spoolId(),
          unnest(with.producer(), properties.getOutputColumns(with.producer()), mode),
          unnest(with.body(), required, mode));
    }
    Set<Column> inputColumns = NodeExpressions.getReadColumns(node);
    inputColumns.addAll(required);
    if (node instanceof Join join
        && (join.kind() == JoinKind.SEMI
            || join.kind() == JoinKind.ANTI
            || join.kind() == JoinKind.MARK)) {
      markDuplicateInsensitive(join.right());
    }
    if (node instanceof Filter(Apply apply, Expression predicate)) {
      Optional<PlanNode> filtered =
          unnestWithCondition(apply, Expressions.getConjuncts(predicate), required, mode);
      if (filtered.isPresent()) {
        return filtered.get();
      }
    }
    return node instanceof Apply apply
        ? unnestApply(apply, required, mode, FormGenerator::generateForms)
        : Plans.mapInputs(node, input -> unnest(input, inputColumns, mode));
  }

  /**
   * Makes the only reader of a range aggregate a part of every form: a {@link BoundedAverage}
   * decides it without the aggregate, and a form with few bindings computes its threshold once for
   * each.
   */
  private Optional<PlanNode> unnestWithCondition(
      Apply apply, List<Expression> conjuncts, Set<Column> required, Mode mode) {
    List<Expression> readers =
        conjuncts.stream()
            .filter(conjunct -> context.readsOutput(conjunct, apply.right()))
            .toList();
    if (readers.size() != 1
        || !apply.guard().equals(Constant.TRUE)
        || !Collections.disjoint(required, properties.getOutputColumns(apply.right()))
        || !(Plans.findScalarAggregate(apply) instanceof Aggregate aggregate)
        || !context.isComputable(readers.getFirst(), apply)) {
      return Optional.empty();
    }
    List<Expression> others =
        conjuncts.stream().filter(conjunct -> !readers.contains(conjunct)).toList();
    Set<Column> columns = Predicates.getColumns(others);
    columns.addAll(required);
    Apply filtering =
        new Apply(
            JoinKind.INNER, apply.left(), apply.right(), readers.getFirst(), null, Constant.TRUE);
    return new RangeJoins(context)
        .findForAggregate(aggregate, Constant.TRUE)
        .filter(_ -> Predicates.isPure(filtering.condition()))
        .<Function<FormGenerator, List<Form>>>flatMap(
            range ->
                range.hasCoarsePosition()
                    ? Optional.of(FormGenerator::generateThresholdForms)
                    : BoundedAverage.find(filtering.condition(), aggregate, context)
                        .map(average -> generator -> generator.generateForms(average)))
        .map(
            listForms ->
                Plans.createFilter(unnestApply(filtering, columns, mode, listForms), others));
  }

  private PlanNode unnestApply(
      Apply apply, Set<Column> required, Mode mode, Function<FormGenerator, List<Form>> listForms) {
    Set<Column> inputColumns = NodeExpressions.getReadColumns(apply);
    inputColumns.addAll(required);
    inputColumns.addAll(properties.getFreeColumns(apply.right()));
    Projection guarded = context.createProjection(apply.left());
    Expression guard =
        apply.guard().equals(Constant.TRUE)
            ? apply.guard()
            : guarded.addColumn("guard", apply.guard());
    Expressions.collectColumns(guard, inputColumns);
    PlanNode left = guarded.build();
    List<Column> leftColumns =
        left.getOutputColumns().stream().filter(inputColumns::contains).toList();
    SpoolScan outerRows = new SpoolScan(context.ids.allocateId(), leftColumns, leftColumns);
    properties.registerSpool(outerRows.spoolId(), left);
    List<Form> forms =
        listForms.apply(
            new FormGenerator(
                context,
                new Apply(
                    apply.kind(), outerRows, apply.right(), apply.condition(), apply.mark(), guard),
                outerRows));
    PlanNode outer = unnest(left, inputColumns, mode);
    // Under EXISTS, outer rows that hold nothing but a binding can be merged before they move.
    if (duplicateInsensitive.contains(apply)
        && !leftColumns.isEmpty()
        && !properties.isUnique(left, Set.copyOf(leftColumns))
        && properties.getFreeColumns(apply.right()).containsAll(leftColumns)
        && leftColumns.stream().allMatch(column -> column.type().isEqualityIdentity())) {
      outer = new Aggregate(outer, leftColumns, List.of(), true);
    }
    return createChoice(apply, forms, outerRows, outer, required, mode);
  }

  /**
   * Records the Apply, if any, whose rows {@code node} returns to a consumer that ignores
   * duplicates.
   */
  private void markDuplicateInsensitive(PlanNode node) {
    if (node instanceof Apply && !properties.isVolatile(node)) {
      duplicateInsensitive.add(node);
    } else if ((node instanceof Filter || node instanceof Project)
        && !properties.isVolatile(node)) {
      markDuplicateInsensitive(node.getInputs().getFirst());
    }
  }

  private PlanNode createChoice(
      Apply apply,
      List<Form> allForms,
      SpoolScan outerRows,
      PlanNode left,
      Set<Column> required,
      Mode mode) {
    boolean isExhaustive = getNestingDepth(apply.right()) < EXHAUSTIVE_LEVEL_COUNT;
    List<Form> forms =
        isExhaustive || mode == Mode.ALL_FORMS
            ? allForms
            : List.of(
                allForms.stream()
                    .filter(form -> form.usesDomain() == (mode == Mode.WITH_DOMAIN))
                    .findFirst()
                    .orElse(allForms.getFirst()));
    List<Column> columns = apply.getOutputColumns().stream().filter(required::contains).toList();
    PlanNode producer = Plans.selectColumns(left, outerRows.columns());
    List<PlanNode> plans = new ArrayList<>();
    List<String> strategies = new ArrayList<>();
    // The search falls back to the last form when its budget is exhausted.
    for (Form form : forms.reversed()) {
      Mode nestedMode =
          forms.size() == 1 ? mode : form.usesDomain() ? Mode.WITH_DOMAIN : Mode.WITHOUT_DOMAIN;
      PlanNode body =
          ColumnPruning.pruneColumns(
              new PredicatePushdown(context).rewrite(renumberSpools(form.plan(), apply.right())),
              columns,
              context);
      boolean isSpooled =
          Plans.countScans(body, outerRows.spoolId()) != 1
              || !Plans.isScan(getFirstLeaf(body), outerRows.spoolId());
      body = Plans.selectColumns(unnest(body, new HashSet<>(columns), nestedMode), columns);
      PlanNode plan =
          isSpooled
              ? new With(outerRows.spoolId(), producer, body)
              : Plans.selectColumns(replaceFirstLeaf(body, left), columns);
      for (String strategy : form.strategies()) {
        plans.add(plan);
        strategies.add(strategy);
      }
    }
    return plans.size() == 1 && !properties.isCorrelated(apply.right())
        ? plans.getFirst()
        : new Choice(describe(apply), columns, List.copyOf(plans), List.copyOf(strategies));
  }

  /**
   * Gives the spools that {@code subquery} defines new ids in {@code form}. Each form prunes their
   * producers to its own columns, and the search keeps one producer for each id.
   */
  private PlanNode renumberSpools(PlanNode form, PlanNode subquery) {
    PlanNode result = form;
    for (PlanNode input : subquery.getInputs()) {
      result = renumberSpools(result, input);
    }
    if (!(subquery instanceof With original)) {
      return result;
    }
    int spoolId = context.ids.allocateId();
    properties.registerSpool(spoolId, original.producer());
    return Plans.rewriteBottomUp(
        result,
        node ->
            switch (node) {
              case With with when with.spoolId() == original.spoolId() ->
                  new With(spoolId, with.producer(), with.body());
              case SpoolScan scan when scan.spoolId() == original.spoolId() ->
                  new SpoolScan(spoolId, scan.columns(), scan.producerColumns());
              default -> node;
            });
  }

  private String describe(Apply apply) {
    String outerColumns =
        properties.getFreeColumns(apply.right()).stream()
            .map(Column::name)
            .collect(Collectors.joining(", "));
    return apply.kind().name().toLowerCase(Locale.ROOT)
        + " subquery"
        + (outerColumns.isEmpty() ? "" : " correlated on " + outerColumns);
  }

  private static int getNestingDepth(PlanNode node) {
    if (node instanceof Apply apply) {
      return Math.max(getNestingDepth(apply.left()), 1 + getNestingDepth(apply.right()));
    }
    return node.getInputs().stream().mapToInt(Unnester::getNestingDepth).max().orElse(0);
  }

  private static PlanNode getFirstLeaf(PlanNode node) {
    return node.getInputs().isEmpty() || node instanceof Apply
        ? node
        : getFirstLeaf(node.getInputs().getFirst());
  }

  private static PlanNode replaceFirstLeaf(PlanNode node, PlanNode leaf) {
    return node.getInputs().isEmpty()
        ? leaf
        : Plans.replaceFirstInput(node, replaceFirstLeaf(node.getInputs().getFirst(), leaf));
  }
}

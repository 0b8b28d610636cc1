package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Computes a plan that {@link RepeatedAggregates} has stored only for the keys of a lookup. All
 * readers must equate one column with the same outer column, which comes from a table that is
 * filtered by an equality with a constant.
 */
final class SpoolKeyRestriction {
  /**
   * A reader selects only rows whose {@code producerColumn} equals {@code key} in one of {@code
   * keyRows}.
   */
  private record Lookup(Column producerColumn, Column key, PlanNode keyRows) {}

  private final RewriteContext context;

  SpoolKeyRestriction(RewriteContext context) {
    this.context = context;
  }

  PlanNode rewrite(PlanNode node) {
    if (!(node instanceof With with) || !context.repeatedSpoolIds.contains(with.spoolId())) {
      return node;
    }
    List<List<Lookup>> readers = new ArrayList<>();
    collectLookups(with.body(), List.of(), with.spoolId(), readers);
    return readers.stream()
        .limit(1)
        .flatMap(List::stream)
        .filter(lookup -> readers.stream().allMatch(reader -> reader.contains(lookup)))
        .flatMap(
            lookup -> restrictGroups(with.producer(), lookup.producerColumn(), lookup).stream())
        .findFirst()
        .<PlanNode>map(producer -> new With(with.spoolId(), producer, with.body()))
        .orElse(node);
  }

  /**
   * Adds the lookups of each reader. {@code outerInputs} are the left inputs of the enclosing
   * Applies.
   */
  private void collectLookups(
      PlanNode node, List<PlanNode> outerInputs, int spoolId, List<List<Lookup>> readers) {
    if (node instanceof Filter(SpoolScan scan, Expression predicate) && scan.spoolId() == spoolId) {
      readers.add(listLookups(scan, predicate, outerInputs));
    } else if (Plans.isScan(node, spoolId)) {
      readers.add(List.of());
    } else if (node instanceof Apply apply) {
      collectLookups(apply.left(), outerInputs, spoolId, readers);
      collectLookups(
          apply.right(),
          ImmutableLists.concatenate(outerInputs, List.of(apply.left())),
          spoolId,
          readers);
    } else {
      node.getInputs().forEach(input -> collectLookups(input, outerInputs, spoolId, readers));
    }
  }

  private List<Lookup> listLookups(
      SpoolScan scan, Expression predicate, List<PlanNode> outerInputs) {
    List<Lookup> lookups = new ArrayList<>();
    for (Comparison equality :
        Correlation.classify(Expressions.getConjuncts(predicate), Set.copyOf(scan.columns()))
            .equalities()) {
      if (equality instanceof Comparison(ComparisonOperator operator, Column inner, Column key)
          && operator == ComparisonOperator.EQUAL) {
        Column producerColumn = scan.producerColumns().get(scan.columns().indexOf(inner));
        outerInputs.forEach(
            input ->
                findKeyRows(input, key)
                    .ifPresent(rows -> lookups.add(new Lookup(producerColumn, key, rows))));
      }
    }
    return lookups;
  }

  /** Returns a repeatable scan that has all non-NULL values of {@code key} in {@code node}. */
  private Optional<PlanNode> findKeyRows(PlanNode node, Column key) {
    if (!context.properties.getOutputColumns(node).contains(key)) {
      return Optional.empty();
    }
    return switch (node) {
      case Filter(Scan _, Expression predicate) ->
          Predicates.isPure(predicate)
                  && !context.properties.isCorrelated(node)
                  && Expressions.getConjuncts(predicate).stream()
                      .anyMatch(SpoolKeyRestriction::selectsConstants)
              ? Optional.of(node)
              : Optional.empty();
      case Filter filter -> findKeyRows(filter.input(), key);
      case Project project when project.assignments().contains(new Assignment(key, key)) ->
          findKeyRows(project.input(), key);
      case Apply apply -> findKeyRows(apply.left(), key);
      case Join join -> findKeyRows(join.left(), key).or(() -> findKeyRows(join.right(), key));
      default -> Optional.empty();
    };
  }

  private static boolean selectsConstants(Expression conjunct) {
    return conjunct instanceof InList
        || (conjunct instanceof Comparison(ComparisonOperator operator, Expression _, Constant _)
            && operator == ComparisonOperator.EQUAL);
  }

  /** Removes the groups or partitions whose output {@code column} is no key of {@code lookup}. */
  private Optional<PlanNode> restrictGroups(PlanNode node, Column column, Lookup lookup) {
    if (node instanceof Project project) {
      return Expressions.substitute(column, Plans.getDefinitions(project)) instanceof Column source
          ? restrictGroups(project.input(), source, lookup)
              .map(input -> Plans.replaceFirstInput(node, input))
          : Optional.empty();
    }
    List<Column> keys =
        switch (node) {
          case Aggregate aggregate -> aggregate.keys();
          case Window window -> window.partitionKeys();
          case TopNPerKey top -> top.keys();
          default -> List.of();
        };
    if (!keys.contains(column)) {
      return Optional.empty();
    }
    PlanCopier.Copy keyRows = PlanCopier.copy(lookup.keyRows(), context.ids);
    Expression equality =
        new Comparison(ComparisonOperator.EQUAL, column, keyRows.getColumn(lookup.key()));
    return Optional.of(
        Plans.replaceFirstInput(
            node,
            Plans.createJoin(
                JoinKind.SEMI, node.getInputs().getFirst(), keyRows.plan(), List.of(equality))));
  }
}

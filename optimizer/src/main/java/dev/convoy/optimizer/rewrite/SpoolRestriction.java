package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Restricts a stored WITH query to the values that its readers select. If each reader bounds a
 * column by constants, the producer gets the list of their single values, or else the hull of their
 * ranges. The readers keep their filters.
 */
final class SpoolRestriction {
  private final RewriteContext context;

  SpoolRestriction(RewriteContext context) {
    this.context = context;
  }

  PlanNode rewrite(PlanNode node) {
    if (!(node instanceof With with) || context.properties.isVolatile(with.producer())) {
      return node;
    }
    List<Map<Column, ValueRange>> readers = new ArrayList<>();
    collectRanges(with.body(), List.of(), with.spoolId(), readers);
    List<Expression> conjuncts = new ArrayList<>();
    for (Column column : with.producer().getOutputColumns()) {
      if (!readers.isEmpty() && readers.stream().allMatch(reader -> reader.containsKey(column))) {
        conjuncts.addAll(
            coverRanges(
                column,
                readers.stream()
                    .map(reader -> requireNonNull(reader.get(column)))
                    .distinct()
                    .toList()));
      }
    }
    // The filter moves down at once, because the producer may read an enclosing spool.
    return conjuncts.isEmpty()
        ? node
        : new With(
            with.spoolId(),
            new PredicatePushdown(context).rewrite(Plans.createFilter(with.producer(), conjuncts)),
            with.body());
  }

  /**
   * Adds the ranges of each reader, by producer column. {@code conjuncts} are those directly above
   * {@code node}.
   */
  private static void collectRanges(
      PlanNode node,
      List<Expression> conjuncts,
      int spoolId,
      List<Map<Column, ValueRange>> readers) {
    if (node instanceof SpoolScan scan && scan.spoolId() == spoolId) {
      Map<Column, ValueRange> ranges = new HashMap<>();
      RangeAnalysis.addRanges(conjuncts, ranges);
      Map<Column, ValueRange> producerRanges = new HashMap<>();
      for (int index = 0; index < scan.columns().size(); index++) {
        ValueRange range = ranges.get(scan.columns().get(index));
        if (range != null) {
          producerRanges.put(scan.producerColumns().get(index), range);
        }
      }
      readers.add(producerRanges);
    }
    for (PlanNode input : node.getInputs()) {
      collectRanges(
          input,
          node instanceof Filter filter ? Expressions.getConjuncts(filter.predicate()) : List.of(),
          spoolId,
          readers);
    }
  }

  private List<Expression> coverRanges(Column column, List<ValueRange> ranges) {
    List<Expression> values =
        ranges.stream()
            .flatMap(range -> Stream.ofNullable(range.findSingleValue()))
            .<Expression>map(value -> ValueRange.createConstant(column.type(), value))
            .toList();
    return values.size() == ranges.size() && values.size() > 1
        ? List.of(context.factory.createInList(column, values))
        : ranges.stream().reduce(ValueRange::createHull).orElseThrow().toConjuncts(column);
  }
}

package dev.convoy.plan.property;

import static dev.convoy.plan.expression.Nullability.addRejected;
import static dev.convoy.plan.expression.Nullability.isNonNull;
import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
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
import dev.convoy.plan.node.Mark;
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
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives which output columns of a plan node cannot be NULL. */
final class NonNullColumns {
  private static final Set<String> COUNTING_FUNCTIONS =
      Set.of("count", AggregateRegistry.SUM_COUNTS, "row_number", "rank", "dense_rank");

  private NonNullColumns() {}

  static Set<Column> deriveNonNullColumns(PlanNode node, PlanProperties properties) {
    Set<Column> columns = new HashSet<>();
    List<PlanNode> inputs = node.getInputs();
    if (!inputs.isEmpty()) {
      columns.addAll(
          properties.getNonNullColumns(
              node instanceof With with ? with.body() : inputs.getFirst()));
    }
    switch (node) {
      case Scan scan -> {
        for (int index = 0; index < scan.columns().size(); index++) {
          int ordinal = scan.ordinals().get(index);
          if (ordinal == TableDescriptor.ROW_ID_ORDINAL
              || !scan.table().columns().get(ordinal).isNullable()) {
            columns.add(scan.columns().get(index));
          }
        }
      }
      case Values values ->
          addMatching(
              values.columns(),
              index -> values.rows().stream().allMatch(row -> isNonNull(row.get(index), Set.of())),
              columns);
      case Filter filter -> addRejected(filter.predicate(), columns);
      case Project project ->
          addMatching(
              project.getOutputColumns(),
              index -> isNonNull(project.assignments().get(index).expression(), columns),
              columns);
      case Join join ->
          addJoined(
              join.kind(),
              properties.getNonNullColumns(join.right()),
              join.condition(),
              join.mark(),
              columns);
      case Apply apply -> {
        if (apply.guard().equals(Constant.TRUE)) {
          addJoined(
              apply.kind(),
              properties.getNonNullColumns(apply.right()),
              apply.condition(),
              apply.mark(),
              columns);
        }
      }
      case Aggregate aggregate -> addCounts(aggregate.aggregates(), columns);
      case RangeGroupJoin join -> addCounts(join.aggregates(), columns);
      case Window window ->
          window.calls().stream()
              .filter(call -> COUNTING_FUNCTIONS.contains(call.name()))
              .forEach(call -> columns.add(call.output()));
      case UnionAll union ->
          addMatching(
              union.columns(),
              index ->
                  IntStream.range(0, inputs.size())
                      .allMatch(
                          branch ->
                              properties
                                  .getNonNullColumns(inputs.get(branch))
                                  .contains(union.inputColumns().get(branch).get(index))),
              columns);
      case SpoolScan scan -> {
        PlanNode producer = properties.findProducer(scan.spoolId());
        Set<Column> produced = producer == null ? Set.of() : properties.getNonNullColumns(producer);
        addMatching(
            scan.columns(), index -> produced.contains(scan.producerColumns().get(index)), columns);
      }
      case HashJoin _ -> columns.clear();
      case Choice _,
          Sort _,
          Limit _,
          TopNPerKey _,
          Expand _,
          RecursiveUnion _,
          WorkTableScan _,
          With _,
          AsOfJoin _,
          RangeSelfJoin _,
          RangeCollapse _,
          RangeSlices _,
          RangeDeviations _,
          Exchange _ -> {}
    }
    columns.retainAll(properties.getOutputColumns(node));
    return columns;
  }

  private static void addJoined(
      JoinKind kind,
      Set<Column> rightColumns,
      Expression condition,
      @Nullable Mark mark,
      Set<Column> columns) {
    switch (kind) {
      case INNER, SEMI -> {
        columns.addAll(rightColumns);
        addRejected(condition, columns);
      }
      case MARK -> {
        Set<Column> matched = new HashSet<>(columns);
        addJoined(JoinKind.INNER, rightColumns, condition, null, matched);
        if (isNonNull(requireNonNull(mark).test(), matched)) {
          columns.add(mark.output());
        }
      }
      case FULL -> columns.clear();
      case LEFT, SINGLE, ANTI -> {}
    }
  }

  private static void addCounts(List<AggregateCall> calls, Set<Column> columns) {
    calls.stream()
        .filter(call -> COUNTING_FUNCTIONS.contains(call.name()))
        .forEach(call -> columns.add(call.output()));
  }

  private static void addMatching(
      List<Column> candidates, IntPredicate isMatch, Set<Column> columns) {
    for (int index = 0; index < candidates.size(); index++) {
      if (isMatch.test(index)) {
        columns.add(candidates.get(index));
      }
    }
  }
}

package dev.convoy.plan.node;

import dev.convoy.plan.evaluation.ExpressionFormatter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes a plan as an indented tree, for tests and debugging. A shared subtree is written once. */
public final class PlanPrinter {
  private static final int MAX_PRINTED_ROW_COUNT = 20;

  private final StringBuilder text = new StringBuilder();
  private final Set<PlanNode> printed = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Function<Column, String> columnNames;
  private final boolean hidesConstants;

  private PlanPrinter(Function<Column, String> columnNames, boolean hidesConstants) {
    this.columnNames = columnNames;
    this.hidesConstants = hidesConstants;
  }

  /** Writes each column as its name. */
  public static String print(PlanNode plan) {
    return print(plan, Column::name);
  }

  public static String print(PlanNode plan, Function<Column, String> columnNames) {
    PlanPrinter printer = new PlanPrinter(columnNames, false);
    printer.appendNode(plan, 0);
    return printer.text.toString();
  }

  /** Returns the line for {@code node} alone. */
  public static String describe(PlanNode node) {
    return describe(node, false);
  }

  /** If {@code hidesConstants}, writes each constant as a question mark. */
  public static String describe(PlanNode node, boolean hidesConstants) {
    return new PlanPrinter(Column::name, hidesConstants).formatLine(node);
  }

  private String formatLine(PlanNode node) {
    return (node.getClass().getSimpleName() + " " + describeNode(node)).strip();
  }

  private void appendNode(PlanNode node, int depth) {
    boolean isRepeated = !printed.add(node) && !node.getInputs().isEmpty();
    text.append("  ".repeat(depth))
        .append(formatLine(node))
        .append(isRepeated ? " (shared)\n" : "\n");
    if (!isRepeated) {
      node.getInputs().forEach(input -> appendNode(input, depth + 1));
    }
  }

  private String describeNode(PlanNode node) {
    return switch (node) {
      case Scan scan ->
          scan.table().name()
              + " "
              + formatList(scan.columns())
              + formatPredicate(" where ", scan.filter())
              + formatSplit(scan.split());
      case Values values ->
          formatList(values.columns())
              + " "
              + values.rows().stream().limit(MAX_PRINTED_ROW_COUNT).map(this::formatList).toList()
              + (values.rows().size() > MAX_PRINTED_ROW_COUNT
                  ? " of " + values.rows().size() + " rows"
                  : "");
      case Filter filter -> format(filter.predicate());
      case Project project ->
          project.assignments().stream()
              .map(
                  item ->
                      format(item.column())
                          + (item.column().equals(item.expression())
                              ? ""
                              : " := " + format(item.expression())))
              .toList()
              .toString();
      case Join join ->
          join.kind() + formatPredicate(" on ", join.condition()) + formatMark(join.mark());
      case Apply apply ->
          apply.kind()
              + formatPredicate(" on ", apply.condition())
              + formatMark(apply.mark())
              + formatPredicate(" guard ", apply.guard());
      case HashJoin join ->
          join.kind()
              + " "
              + formatKeys(join.keys())
              + formatPredicate(" residual ", join.residual())
              + formatMark(join.mark());
      case Choice choice -> choice.strategies().toString();
      case Aggregate aggregate ->
          formatList(aggregate.keys()) + " " + formatCalls(aggregate.aggregates());
      case Window window ->
          formatList(window.partitionKeys())
              + " "
              + formatOrder(window.order())
              + " "
              + window.calls().stream()
                  .map(
                      call ->
                          format(call.output())
                              + " := "
                              + call.name()
                              + formatList(call.arguments()))
                  .toList();
      case Sort sort -> formatOrder(sort.order());
      case Limit limit ->
          format(limit.count())
              + " offset "
              + format(limit.offset())
              + " "
              + formatOrder(limit.order());
      case TopNPerKey top ->
          top.count() + " " + formatList(top.keys()) + " " + formatOrder(top.order());
      case UnionAll union ->
          formatList(union.columns())
              + " "
              + union.inputColumns().stream().map(this::formatList).toList();
      case Expand expand ->
          expand.calls().stream()
              .map(
                  call ->
                      format(call.output()) + " := " + call.name() + formatList(call.arguments()))
              .toList()
              .toString();
      case RecursiveUnion union ->
          (union.isDistinct() ? "distinct " : "")
              + "work table "
              + union.workTableId()
              + " "
              + formatList(union.columns())
              + " "
              + union.inputColumns().stream().map(this::formatList).toList();
      case WorkTableScan scan ->
          "work table " + scan.workTableId() + " " + formatList(scan.columns());
      case With with -> "spool " + with.spoolId();
      case SpoolScan scan -> "spool " + scan.spoolId() + " " + formatList(scan.columns());
      case RangeGroupJoin join ->
          formatKeys(join.keys())
              + " "
              + formatRange(join.position(), join.lower(), join.upper())
              + (join.secondRange() == null
                  ? ""
                  : " "
                      + formatRange(
                          join.secondRange().position(),
                          join.secondRange().lower(),
                          join.secondRange().upper()))
              + " "
              + formatCalls(join.aggregates());
      case AsOfJoin join ->
          join.count()
              + " "
              + formatKeys(join.keys())
              + " "
              + formatRange(join.position(), join.lower(), join.upper())
              + " "
              + formatOrder(join.order());
      case RangeSelfJoin join ->
          formatList(join.keys().stream().map(JoinKey::left).toList())
              + " "
              + (join.lower() == null
                  ? ""
                  : format(join.lower().value()) + formatLess(join.lower().isInclusive()))
              + formatOrder(join.order())
              + (join.upper() == null
                  ? ""
                  : formatLess(join.upper().isInclusive()) + format(join.upper().value()))
              + " "
              + formatCalls(join.aggregates());
      case RangeCollapse collapse ->
          formatKeys(collapse.keys())
              + " "
              + formatRange(
                  collapse.range().position(), collapse.range().lower(), collapse.range().upper())
              + (collapse.secondRange() != null
                  ? " "
                      + formatRange(
                          collapse.secondRange().position(),
                          collapse.secondRange().lower(),
                          collapse.secondRange().upper())
                  : "")
              + " "
              + formatCalls(collapse.aggregates());
      case RangeDeviations deviations ->
          formatList(deviations.keys())
              + " "
              + format(deviations.value())
              + " by "
              + format(deviations.position());
      case RangeSlices slices ->
          slices.step()
              + " "
              + formatList(slices.definition().keys())
              + " by "
              + format(slices.definition().position());
      case Exchange exchange -> exchange.routing().getClass().getSimpleName();
    };
  }

  private String formatRange(
      Column position, @Nullable RangeBound lower, @Nullable RangeBound upper) {
    return (lower == null ? "" : format(lower.column()) + formatLess(lower.isInclusive()))
        + format(position)
        + (upper == null ? "" : formatLess(upper.isInclusive()) + format(upper.column()));
  }

  private static String formatLess(boolean isInclusive) {
    return isInclusive ? " <= " : " < ";
  }

  private String formatCalls(List<AggregateCall> calls) {
    return calls.stream()
        .map(
            call ->
                format(call.output())
                    + " := "
                    + call.name()
                    + (call.isDistinct() ? " distinct" : "")
                    + formatList(call.arguments())
                    + (call.filter() == null ? "" : " filter " + format(call.filter())))
        .toList()
        .toString();
  }

  private String formatKeys(List<JoinKey> keys) {
    return keys.stream()
        .map(key -> format(key.left()) + (key.isNullSafe() ? " <=> " : " = ") + format(key.right()))
        .toList()
        .toString();
  }

  private String formatOrder(List<SortKey> order) {
    return order.stream()
        .map(key -> format(key.column()) + (key.isDescending() ? " desc" : ""))
        .toList()
        .toString();
  }

  private String formatMark(@Nullable Mark mark) {
    return mark == null ? "" : " mark " + format(mark.output()) + " := " + format(mark.test());
  }

  private String formatSplit(@Nullable ScanSplit split) {
    return switch (split) {
      case null -> "";
      case ScanSplit.OverReplicas(long rangeWidth, List<Constant> frequentKeys) ->
          frequentKeys.stream()
              .map(this::format)
              .collect(
                  Collectors.joining(
                      ", ", " split_over_replicas(row_id, " + rangeWidth + ", ", ")"));
      case ScanSplit.BySegments _ -> " split by segments";
      case ScanSplit.ByKeyHash _ -> " split by key hash";
      case ScanSplit.ByKeyRanges _ -> " split by key ranges";
    };
  }

  private String formatPredicate(String prefix, Expression predicate) {
    return predicate.equals(Constant.TRUE) ? "" : prefix + format(predicate);
  }

  private String formatList(List<? extends Expression> expressions) {
    return expressions.stream().map(this::format).toList().toString();
  }

  private String format(Expression expression) {
    return ExpressionFormatter.format(expression, columnNames, hidesConstants);
  }
}

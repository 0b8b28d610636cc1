package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Splits the large partitions of a window by its first sort key, so that their rows can be spread
 * over workers.
 *
 * <p>Sort keys fall into buckets of equal width. A rank or a running aggregate is its value within
 * the row's bucket, combined with the totals of the earlier buckets. Other partitions have the
 * single bucket 0 and no totals.
 */
public final class WindowBuckets {
  private static final Set<String> RANK_NAMES = Set.of("row_number", "rank");

  private final Window window;
  private final Expression isLarge;
  private final long width;
  private final RewriteContext context;

  /**
   * {@code isLarge} reads only partition keys. {@code width} is in stored units of the first sort
   * key.
   */
  public WindowBuckets(
      Window window,
      Expression isLarge,
      long width,
      IdAllocator ids,
      EvaluationContext evaluation) {
    this.window = window;
    this.isLarge = isLarge;
    this.width = width;
    context = new RewriteContext(ids, evaluation);
  }

  public static boolean isSplittable(Window window) {
    return !window.order().isEmpty()
        && window.order().getFirst().column().type().getPhysicalType() == PhysicalType.LONG
        && window.calls().stream()
            .allMatch(call -> RANK_NAMES.contains(call.name()) || isRunningAggregate(call));
  }

  /**
   * Returns the split window.
   *
   * @param input the window's input under its own columns
   * @param readCopy turns an operator over the window's input into one over a second read of it,
   *     and maps its columns
   */
  public PlanNode createWindow(
      PlanNode input, UnaryOperator<PlanNode> readCopy, UnaryOperator<Column> getCopy) {
    Projection rows = context.createProjection(input);
    Column bucket =
        rows.addColumn(
            "bucket",
            new Case(List.of(isLarge, createBucket(UnaryOperator.identity()), Predicates.ZERO)));
    List<WindowCall> localCalls =
        window.calls().stream()
            .map(
                call ->
                    new WindowCall(
                        context.copyColumn(call.output()),
                        call.name(),
                        call.arguments(),
                        call.filter(),
                        call.frame()))
            .toList();
    PlanNode local =
        new Window(
            rows.build(),
            ImmutableLists.concatenate(window.partitionKeys(), List.of(bucket)),
            window.order(),
            localCalls);

    Projection largeRows =
        context.createProjection(readCopy.apply(new Filter(window.input(), isLarge)));
    Column totalBucket = largeRows.addColumn("bucket", createBucket(getCopy));
    List<AggregateCall> totalCalls =
        window.calls().stream()
            .map(call -> PartialAggregates.copyCall(createTotal(call, getCopy), context))
            .toList();
    PlanNode totals =
        new Aggregate(
            largeRows.build(),
            ImmutableLists.concatenate(
                window.partitionKeys().stream().map(getCopy).toList(), List.of(totalBucket)),
            totalCalls,
            false);

    List<AggregateCall> merges = new ArrayList<>();
    List<Assignment> results = new ArrayList<>(Plans.passThrough(input.getOutputColumns()));
    for (int index = 0; index < totalCalls.size(); index++) {
      AggregateCall total = totalCalls.get(index);
      merges.add(
          PartialAggregates.createMerge(
              PartialAggregates.copyCall(total, context), total.output()));
      results.add(
          new Assignment(
              window.calls().get(index).output(),
              PartialAggregates.combine(
                  total, localCalls.get(index).output(), merges.getLast().output(), context)));
    }
    List<JoinKey> keys =
        window.partitionKeys().stream()
            .map(key -> new JoinKey(key, getCopy.apply(key), true))
            .toList();
    RangeBound bound = new RangeBound(bucket, false);
    boolean isDescending = window.order().getFirst().isDescending();
    return new Project(
        new RangeGroupJoin(
            local,
            totals,
            keys,
            totalBucket,
            isDescending ? bound : null,
            isDescending ? null : bound,
            merges),
        results);
  }

  /**
   * Returns a bucket that ascends with the first sort key, and puts NULL at the end where the
   * window's order has it.
   */
  private Expression createBucket(UnaryOperator<Column> getColumn) {
    SortKey key = window.order().getFirst();
    Expression bucket =
        context.createCall(
            "position_bucket",
            getColumn.apply(key.column()),
            new Constant(SqlType.BIGINT, width),
            new Constant(SqlType.BIGINT, Long.MAX_VALUE));
    return new Coalesce(
        List.of(
            bucket,
            new Constant(
                SqlType.BIGINT,
                key.isNullsFirst() == key.isDescending() ? Long.MAX_VALUE : Long.MIN_VALUE)));
  }

  private static AggregateCall createTotal(WindowCall call, UnaryOperator<Column> getColumn) {
    return new AggregateCall(
        call.output(),
        RANK_NAMES.contains(call.name()) ? "count" : call.name(),
        call.arguments().stream().map(getColumn).toList(),
        false,
        call.filter() == null ? null : getColumn.apply(call.filter()),
        List.of());
  }

  private static boolean isRunningAggregate(WindowCall call) {
    WindowFrame frame = call.frame();
    return PartialAggregates.isMergeable(createTotal(call, UnaryOperator.identity()))
        && call.output().type().getPhysicalType() != PhysicalType.DOUBLE
        && frame.start().kind() == WindowFrame.BoundKind.UNBOUNDED_PRECEDING
        && frame.end().kind() == WindowFrame.BoundKind.CURRENT_ROW
        && frame.exclusion() == WindowFrame.Exclusion.NO_OTHERS;
  }
}

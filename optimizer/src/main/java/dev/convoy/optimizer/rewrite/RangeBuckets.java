package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.Interval;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the frequent keys of a range group join by position, so that their rows can be spread over
 * workers.
 *
 * <p>Positions fall into buckets of equal width. The buckets strictly between those of a row's
 * bounds lie wholly in its range, and are read from one total per key and bucket. The rest is a
 * range join with the bucket as a further key. A range with two bounds must have a constant length
 * of m buckets; the key is then the bucket modulo m, which both ends share. Keys that are not
 * frequent have the single bucket 0 and no totals.
 */
public final class RangeBuckets {
  private static final List<Long> SMALL_PRIMES = List.of(2L, 3L, 5L, 7L);

  private final RangeGroupJoin join;
  private final JoinKey key;
  private final List<Constant> frequentValues;
  private final RewriteContext context;

  /** A bound as a column of a lower plan node plus a constant, in stored units. */
  public record Origin(PlanNode node, Column column, long offset) {}

  public RangeBuckets(
      RangeGroupJoin join,
      JoinKey key,
      List<Constant> frequentValues,
      IdAllocator ids,
      EvaluationContext evaluation) {
    this.join = join;
    this.key = key;
    this.frequentValues = frequentValues;
    this.context = new RewriteContext(ids, evaluation);
  }

  /**
   * Returns the origin of the upper bound, or of the only bound; null if the join cannot be split.
   */
  public static @Nullable Origin findOrigin(RangeGroupJoin join) {
    RangeBound bound = join.upper() != null ? join.upper() : join.lower();
    boolean isSplittable =
        join.secondRange() == null
            && join.position().type().getPhysicalType() == PhysicalType.LONG
            && join.aggregates().stream().allMatch(PartialAggregates::isMergeable)
            && getLength(join.left(), join.lower(), join.upper()) >= 0;
    return bound != null && isSplittable ? traceColumn(join.left(), bound.column()) : null;
  }

  /**
   * Returns the split join, with buckets no wider than {@code maxWidth} if the range's length
   * allows it.
   *
   * @param right the right input under its own columns
   * @param readCopy turns an operator over the right input into one over a second read of it, and
   *     maps its columns
   */
  public PlanNode createJoin(
      long maxWidth,
      PlanNode right,
      UnaryOperator<PlanNode> readCopy,
      UnaryOperator<Column> getCopy) {
    long length = getLength(join.left(), join.lower(), join.upper());
    long width = length == 0 ? maxWidth : findDivisor(length, maxWidth);
    long modulus = length == 0 ? Long.MAX_VALUE : length / width;
    Projection outer = context.createProjection(join.left());
    Projection inner = context.createProjection(right);
    RangeBound anyBound = requireNonNull(join.upper() != null ? join.upper() : join.lower());
    JoinKey bucketKey =
        new JoinKey(
            outer.addColumn("bucket", createKey(key.left(), anyBound.column(), width, modulus)),
            inner.addColumn("bucket", createKey(key.right(), join.position(), width, modulus)),
            false);
    List<AggregateCall> edgeCalls = copyCalls(join.aggregates());
    PlanNode edges =
        new RangeGroupJoin(
            outer.build(),
            inner.build(),
            ImmutableLists.concatenate(join.keys(), List.of(bucketKey)),
            join.position(),
            join.lower(),
            join.upper(),
            edgeCalls);

    Projection frequentRows =
        context.createProjection(
            readCopy.apply(new Filter(join.right(), new InList(key.right(), frequentValues))));
    Column bucket =
        frequentRows.addColumn("bucket", createBucket(getCopy.apply(join.position()), width));
    List<JoinKey> totalKeys =
        join.keys().stream()
            .map(item -> new JoinKey(item.left(), getCopy.apply(item.right()), item.isNullSafe()))
            .toList();
    List<AggregateCall> totalCalls =
        copyCalls(join.aggregates()).stream()
            .map(
                call ->
                    new AggregateCall(
                        call.output(),
                        call.name(),
                        call.arguments().stream().map(getCopy).toList(),
                        false,
                        call.filter() == null ? null : getCopy.apply(call.filter()),
                        List.of()))
            .toList();
    PlanNode totals =
        Plans.createAggregate(
            frequentRows.build(),
            ImmutableLists.concatenate(
                totalKeys.stream().map(JoinKey::right).distinct().toList(), List.of(bucket)),
            totalCalls);

    Projection bucketed = context.createProjection(edges);
    RangeBound lower = createBucketBound(join.lower(), width, bucketed);
    RangeBound upper = createBucketBound(join.upper(), width, bucketed);
    List<AggregateCall> merges =
        totalCalls.stream()
            .map(
                call ->
                    PartialAggregates.createMerge(
                        PartialAggregates.copyCall(call, context), call.output()))
            .toList();
    List<Assignment> results =
        IntStream.range(0, merges.size())
            .mapToObj(
                i ->
                    new Assignment(
                        join.aggregates().get(i).output(),
                        PartialAggregates.combine(
                            join.aggregates().get(i),
                            edgeCalls.get(i).output(),
                            merges.get(i).output(),
                            context)))
            .toList();
    return new Project(
        new RangeGroupJoin(bucketed.build(), totals, totalKeys, bucket, lower, upper, merges),
        ImmutableLists.concatenate(Plans.passThrough(join.left().getOutputColumns()), results));
  }

  private List<AggregateCall> copyCalls(List<AggregateCall> calls) {
    return calls.stream().map(call -> PartialAggregates.copyCall(call, context)).toList();
  }

  private Expression createBucket(Column position, long width) {
    return context.createCall(
        "position_bucket",
        position,
        new Constant(SqlType.BIGINT, width),
        new Constant(SqlType.BIGINT, Long.MAX_VALUE));
  }

  private Expression createKey(Column keyColumn, Column position, long width, long modulus) {
    Expression bucket =
        context.createCall(
            "position_bucket",
            position,
            new Constant(SqlType.BIGINT, width),
            new Constant(SqlType.BIGINT, modulus));
    return new Case(
        List.of(new InList(keyColumn, frequentValues), bucket, new Constant(SqlType.BIGINT, 0L)));
  }

  private @Nullable RangeBound createBucketBound(
      @Nullable RangeBound bound, long width, Projection projection) {
    return bound == null
        ? null
        : new RangeBound(
            projection.addColumn("bucket", createBucket(bound.column(), width)), false);
  }

  private static long findDivisor(long length, long maxDivisor) {
    long divisor = length;
    for (long prime : SMALL_PRIMES) {
      while (divisor > maxDivisor && divisor % prime == 0) {
        divisor /= prime;
      }
    }
    return divisor;
  }

  /**
   * Returns the distance between the bounds: 0 if one is open, and -1 unless it is a positive
   * constant.
   */
  static long getLength(
      PlanNode left, @Nullable RangeBound lowerBound, @Nullable RangeBound upperBound) {
    if (lowerBound == null || upperBound == null) {
      return 0;
    }
    Origin lower = traceColumn(left, lowerBound.column());
    Origin upper = traceColumn(left, upperBound.column());
    return lower.column().equals(upper.column()) && upper.offset() > lower.offset()
        ? upper.offset() - lower.offset()
        : -1;
  }

  static Origin traceColumn(PlanNode node, Column column) {
    Expression definition =
        node instanceof Project project
            ? Plans.getDefinitions(project).getOrDefault(column, column)
            : null;
    if (definition instanceof Column source) {
      return traceColumn(node.getInputs().getFirst(), source);
    }
    if (definition instanceof Call call
        && Set.of("+", "-").contains(call.function().name())
        && call.arguments().size() == 2
        && call.arguments().get(0) instanceof Column source
        && source.type().hasSameRepresentation(column.type())
        && call.arguments().get(1) instanceof Constant constant) {
      OptionalLong shift = findShift(source.type(), constant);
      if (shift.isPresent()) {
        Origin origin = traceColumn(node.getInputs().getFirst(), source);
        return new Origin(
            origin.node(),
            origin.column(),
            origin.offset() + (call.function().name().equals("+") ? 1 : -1) * shift.getAsLong());
      }
    }
    return new Origin(node, column, 0);
  }

  /**
   * Returns what adding {@code constant} adds to a stored value of {@code type}, if that is always
   * the same and far from overflow.
   */
  public static OptionalLong findShift(SqlType type, Constant constant) {
    if (constant.value() instanceof Interval(int months, int days, long microseconds)
        && months == 0
        && Math.abs((long) days) < 100_000
        && Math.abs((double) microseconds) < 1e16
        && (type.kind() == TypeKind.TIMESTAMP
            || (type.kind() == TypeKind.TIMESTAMPTZ && days == 0))) {
      return OptionalLong.of(days * Interval.MICROSECONDS_PER_DAY + microseconds);
    }
    return constant.value() instanceof Long amount
            && Math.abs((double) amount) < 1e16
            && (type.isInteger() || type.kind() == TypeKind.DATE)
        ? OptionalLong.of(amount)
        : OptionalLong.empty();
  }
}

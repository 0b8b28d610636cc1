package dev.convoy.cluster.index;

import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.runtime.Limits;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides the rows of a table into the units of an index build or of a resharding. */
public final class BuildPlanner {
  /** With fewer rows of one unit on a shard, the segments would have to be merged afterwards. */
  private static final int SHARD_ROW_COUNT = 70_000;

  private static final int MAX_UNIT_COUNT = 4096;

  private BuildPlanner() {}

  /**
   * Returns ranges of whole days if the table or the index is sorted by time, so that each segment
   * of the index has all rows of its days. Otherwise each of the {@code sourceShardCount} shards is
   * a unit. Without an {@code index}, the table itself is copied.
   */
  public static IndexBuild.Units planUnits(
      TableDescriptor table,
      @Nullable IndexDescriptor index,
      TableStatistics statistics,
      int sourceShardCount,
      int targetShardCount) {
    int unitCount =
        (int)
            Math.min(
                MAX_UNIT_COUNT,
                statistics.rowCount()
                    / targetShardCount
                    / Limits.getLimit("index unit rows", 20, SHARD_ROW_COUNT));
    if (unitCount <= 1 || statistics.columns().isEmpty()) {
      return new IndexBuild.RangeUnits(0, new long[0]);
    }
    for (int ordinal :
        Stream.concat(
                table.sortKey().stream().limit(1),
                Stream.ofNullable(index).map(present -> present.getRoutingOrdinals().getLast()))
            .toList()) {
      SqlType type = table.columns().get(ordinal).type();
      List<Object> histogram = statistics.columns().get(ordinal).histogramBounds();
      if (RowLayout.isTemporal(type) && histogram.size() > 1) {
        long[] bounds =
            IntStream.range(1, unitCount)
                .mapToLong(unit -> estimateQuantileDay(type, histogram, (double) unit / unitCount))
                .sorted()
                .distinct()
                .toArray();
        return new IndexBuild.RangeUnits(ordinal, bounds);
      }
    }
    return new IndexBuild.ShardUnits(sourceShardCount);
  }

  /** Returns the predicate that selects the rows of {@code unit} on each of its shards. */
  public static Expression createFilter(TableDescriptor table, IndexBuild.Units units, int unit) {
    if (!(units instanceof IndexBuild.RangeUnits(int ordinal, long[] bounds))
        || bounds.length == 0) {
      return Constant.TRUE;
    }
    Column column = RemoteScan.createColumn(table, ordinal);
    if (unit == 0) {
      return RemoteScan.createComparison(column, ComparisonOperator.LESS, bounds[0]);
    }
    Expression lowerBound =
        RemoteScan.createComparison(column, ComparisonOperator.GREATER_OR_EQUAL, bounds[unit - 1]);
    return unit == bounds.length
        ? new Or(List.of(lowerBound, new IsNull(column)))
        : new And(
            List.of(
                lowerBound,
                RemoteScan.createComparison(column, ComparisonOperator.LESS, bounds[unit])));
  }

  /** Returns the stored value of the midnight that is nearest to a quantile. */
  private static long estimateQuantileDay(SqlType type, List<Object> histogram, double fraction) {
    double position = fraction * (histogram.size() - 1);
    int bucket = (int) position;
    double low = (double) LongVector.toLong(type, histogram.get(bucket));
    double high = (double) LongVector.toLong(type, histogram.get(bucket + 1));
    long dayLength = type.kind() == TypeKind.DATE ? 1 : Timestamps.MICROSECONDS_PER_DAY;
    return dayLength
        * Math.clamp(
            Math.round((low + (high - low) * (position - bucket)) / dayLength),
            Timestamps.MIN_DATE,
            Timestamps.MAX_DATE);
  }
}

package dev.convoy.optimizer.cost;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.Placement;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Converts row counts to work, and work to cost, for one cluster shape. All figures are
 * nanoseconds.
 */
public final class CostModel {
  /**
   * How much the mean work per worker counts, relative to the work of the busiest one: on one node,
   * and on many. A large cluster serves many queries at once, so that their latency is mostly time
   * spent waiting for each other.
   */
  private static final double LOCAL_LOAD_WEIGHT = 2;

  private static final double REMOTE_LOAD_WEIGHT = 9.5;

  /** The cluster size at which the weight is halfway between the two. */
  private static final double MIDSIZE_NODE_COUNT = 16;

  private static final double LONG_STAGE_WORK = 40_000_000;

  /** Creating one operator on one worker. */
  private static final double OPERATOR_WORK = 5_000;

  private static final double DECODE_WORK_PER_BYTE = 0.25;
  private static final double EXPRESSION_WORK = 1;
  private static final double NUMERIC_DIVISION_WORK = 60;
  private static final double NARROW_DIVISION_WORK = 10;
  private static final double COPY_WORK_PER_BYTE = 0.5;

  /**
   * A lookup in a hash table that fits in the L2 cache, and the extra for one that is far larger.
   */
  private static final double CACHED_LOOKUP_WORK = 3;

  private static final double CACHE_MISS_WORK = 35;
  private static final double CACHED_ENTRY_COUNT = 50_000;
  private static final double TEXT_KEY_WORK = 50;
  private static final double MAX_DICTIONARY_VALUE_COUNT = 1_000;
  private static final double INSERT_WORK = 25;
  private static final double PAIR_WORK = 4;
  private static final double ACCUMULATE_WORK = 0.8;
  private static final double WIDE_ACCUMULATE_WORK = 10;
  private static final double SORT_WORK_PER_LEVEL = 5;
  private static final double RANGE_SORT_WORK = 50;
  private static final double RANGE_SEARCH_WORK = 25;
  private static final double PARTITION_WORK = 8;

  /** One stream or one byte, at each end of an exchange within a node and between nodes. */
  private static final double LOCAL_STREAM_WORK = 3_000;

  private static final double REMOTE_STREAM_WORK = 225_000;
  private static final double LOCAL_BYTE_WORK = 0.7;
  private static final double REMOTE_BYTE_WORK = 5.3;

  /**
   * The part of one node's stream work that delays a stage. The rest overlaps the wait for the
   * slowest node.
   */
  private static final double SERIAL_STREAM_FRACTION = 0.5;

  /**
   * Network work runs ahead of all operators on its node, so it delays other queries more than
   * their own work does.
   */
  private static final double NETWORK_LOAD_FACTOR = 1.25;

  /** The delay that one more stage adds to a query, within a node and between nodes. */
  private static final double LOCAL_STAGE_DELAY = 100_000;

  private static final double REMOTE_STAGE_DELAY = 2_000_000;

  /** The further delay of a stage on very many nodes, which waits for the slowest of them. */
  private static final double STRAGGLER_DELAY = 40_000_000;

  private static final double MAX_NOISE = 1e9;

  private final int workerCount;
  private final double remoteFraction;
  private final int nodeCount;
  private final double loadWeight;
  private final @Nullable SplittableRandom noise;
  private final boolean favorsIndexes;

  /** A {@code noiseSeed} other than 0 adds random costs that outweigh those of small tables. */
  public CostModel(int workerCount, int nodeCount, long noiseSeed) {
    this.workerCount = workerCount;
    this.nodeCount = Math.clamp(nodeCount, 1, workerCount);
    remoteFraction = 1 - 1.0 / this.nodeCount;

    loadWeight =
        LOCAL_LOAD_WEIGHT + (REMOTE_LOAD_WEIGHT - LOCAL_LOAD_WEIGHT) * getScale(this.nodeCount);
    noise = noiseSeed == 0 ? null : new SplittableRandom(noiseSeed);
    favorsIndexes = noiseSeed % 3 != 0;
  }

  /**
   * Returns whether costs are random, but spare indexes and their operators. Noise alone would
   * rarely choose an index for all scans of a plan.
   */
  public boolean favorsIndexes() {
    return favorsIndexes;
  }

  /**
   * Returns whether costs are random. Rules then apply wherever they are valid, however little they
   * gain.
   */
  public boolean isRandomized() {
    return noise != null;
  }

  /**
   * Returns all {@code alternatives}, or under random costs one of them: noise alone would rarely
   * pick a larger plan.
   */
  public <T> List<T> selectAlternatives(List<T> alternatives) {
    return noise == null
        ? alternatives
        : List.of(alternatives.get(noise.nextInt(alternatives.size())));
  }

  /** Returns 0 for one node, and nearly 1 for very many. */
  private static double getScale(int nodeCount) {
    return (nodeCount - 1) / (nodeCount - 1 + MIDSIZE_NODE_COUNT);
  }

  private double drawNoise() {
    return noise == null ? 0 : MAX_NOISE * Math.pow(noise.nextDouble(), 4);
  }

  public int getNodeCount(Placement placement) {
    return Math.min(nodeCount, getWidth(placement));
  }

  public int getWorkerCount() {
    return workerCount;
  }

  public int getWidth(Placement placement) {
    return switch (placement) {
      case Placement.AllWorkers _ -> workerCount;
      case Placement.SomeWorkers some -> Math.min(some.width(), workerCount);
      case Placement.Coordinator _ -> 1;
    };
  }

  /**
   * Returns the cost of {@code work} that is done {@code copyCount} times, with {@code
   * busiestFraction} of one copy on the busiest worker.
   */
  public double getCost(double work, double busiestFraction, double copyCount) {
    double busiestWork = work * busiestFraction;
    // A long stage on one worker also delays every other query that needs that worker's node.
    double delayWeight =
        1 + 2 * (loadWeight - LOCAL_LOAD_WEIGHT) * busiestWork / (busiestWork + LONG_STAGE_WORK);
    return busiestWork * delayWeight + loadWeight * work * copyCount / workerCount;
  }

  /** Returns the fixed cost of one operator. */
  public double getOperatorCost(Placement placement) {
    return getCost(OPERATOR_WORK, 1, getWidth(placement)) + drawNoise();
  }

  /**
   * Returns the cost of an exchange that does not depend on its rows. Each sender has one stream to
   * each receiving node.
   */
  public double getStreamCost(Placement source, Placement target) {
    if (noise != null) {
      return drawNoise() / 10;
    }
    double streamWork = LOCAL_STREAM_WORK + remoteFraction * REMOTE_STREAM_WORK;
    int senderCount = getWidth(source);
    int receiverCount = getNodeCount(target);
    return LOCAL_STAGE_DELAY
        + remoteFraction * REMOTE_STAGE_DELAY
        + STRAGGLER_DELAY * getScale(receiverCount)
        + streamWork
            * (SERIAL_STREAM_FRACTION * (senderCount + receiverCount)
                + NETWORK_LOAD_FACTOR * loadWeight * 2 * senderCount * receiverCount / workerCount);
  }

  /** Returns the work at one end of an exchange for one copy of {@code rows}. */
  public double getTransferWork(RelationEstimate rows) {
    return rows.rowCount()
        * rows.getRowByteCount()
        * (LOCAL_BYTE_WORK + remoteFraction * REMOTE_BYTE_WORK);
  }

  public static double getPartitionWork(RelationEstimate rows) {
    return rows.rowCount() * PARTITION_WORK + getCopyWork(rows);
  }

  public static double getCopyWork(RelationEstimate rows) {
    return rows.rowCount() * rows.getRowByteCount() * COPY_WORK_PER_BYTE;
  }

  public static double getDecodeWork(double rowCount, double rowByteCount) {
    return rowCount * rowByteCount * DECODE_WORK_PER_BYTE;
  }

  /**
   * Returns the work of {@code expression} when its digits are needed, so that a numeric division
   * cannot be approximated.
   */
  public static double getExactExpressionWork(Expression expression, double rowCount) {
    double divisionWork = 0;
    if (Expressions.containsMatch(expression, CostModel::isNumericDivision)) {
      divisionWork =
          Expressions.containsMatch(
                  expression,
                  part ->
                      isNumericDivision(part)
                          && !part.getOperands().stream().allMatch(CostModel::isNarrow))
              ? NUMERIC_DIVISION_WORK
              : NARROW_DIVISION_WORK;
    }
    return getExpressionWork(expression, rowCount) + rowCount * divisionWork;
  }

  private static boolean isNumericDivision(Expression expression) {
    return expression instanceof Call call
        && call.type().getPhysicalType() == PhysicalType.NUMERIC
        && call.function().name().equals("/");
  }

  /** Returns whether {@code operand} is a constant, or has a type of at most 18 digits. */
  private static boolean isNarrow(Expression operand) {
    Expression source = operand instanceof Cast cast ? cast.operand() : operand;
    return source instanceof Constant || source.type().getPhysicalType() == PhysicalType.LONG;
  }

  public static double getExpressionWork(Expression expression, double rowCount) {
    if (expression instanceof Column
        || expression instanceof Constant
        || expression instanceof Parameter) {
      return 0;
    }
    double work =
        rowCount
            * EXPRESSION_WORK
            * (expression.type().getPhysicalType() == PhysicalType.LONG ? 1 : 4);
    for (Expression operand : expression.getOperands()) {
      work += getExpressionWork(operand, rowCount);
    }
    return work;
  }

  /**
   * Returns the work of {@code rowCount} lookups in a hash table with {@code entryCount} entries.
   */
  public static double getLookupWork(double rowCount, double entryCount, int keyCount) {
    double missFraction = entryCount / (entryCount + 10 * CACHED_ENTRY_COUNT);
    return rowCount
        * (CACHED_LOOKUP_WORK * (keyCount <= 1 ? 1 : 1.5 * keyCount)
            + CACHE_MISS_WORK * missFraction);
  }

  /**
   * Returns the extra work of hashing and comparing the text among the {@code keys} of {@code
   * rows}. Few distinct values are looked up by their dictionary codes.
   */
  public static double getTextKeyWork(RelationEstimate rows, List<Column> keys) {
    double work = 0;
    for (Column key : keys) {
      if (TypeCoercion.isString(key.type())
          && rows.getColumn(key).distinctCount() > MAX_DICTIONARY_VALUE_COUNT) {
        work += TEXT_KEY_WORK;
      }
    }
    return rows.rowCount() * work;
  }

  public static double getInsertWork(RelationEstimate rows) {
    return rows.rowCount() * INSERT_WORK + getCopyWork(rows);
  }

  public static double getPairWork(double pairCount) {
    return pairCount * PAIR_WORK;
  }

  public static double getAccumulateWork(double rowCount, int callCount) {
    return rowCount * callCount * ACCUMULATE_WORK;
  }

  /**
   * Returns the extra work of aggregating numerics that have no fixed scale, as partial sums do.
   */
  public static double getWideAccumulateWork(double rowCount) {
    return rowCount * WIDE_ACCUMULATE_WORK;
  }

  /** Returns the work of sorting {@code rows} in runs of {@code runLength}. */
  public static double getSortWork(RelationEstimate rows, double runLength) {
    return rows.rowCount() * SORT_WORK_PER_LEVEL * Math.log(2 + runLength) / Math.log(2)
        + 2 * getCopyWork(rows);
  }

  /** Returns the work of ordering one side of a range join by {@code keys} and position. */
  public static double getRangeSortWork(RelationEstimate rows, List<Column> keys) {
    return getLookupWork(rows.rowCount(), rows.getDistinctCount(keys), keys.size())
        + rows.rowCount() * RANGE_SORT_WORK
        + 2 * getCopyWork(rows);
  }

  /**
   * Returns the work of finding and reading the range of each of {@code rows}, which are ordered.
   */
  public static double getRangeSearchWork(RelationEstimate rows) {
    return rows.rowCount() * RANGE_SEARCH_WORK + getCopyWork(rows);
  }

  /** Returns the work of selecting {@code output} from {@code input} with a heap per key. */
  public static double getTopWork(RelationEstimate input, RelationEstimate output) {
    return input.rowCount() * PAIR_WORK + getSortWork(output, output.rowCount());
  }
}

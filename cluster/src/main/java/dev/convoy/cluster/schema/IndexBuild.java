package dev.convoy.cluster.schema;

import dev.convoy.types.Tag;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The durable progress of an index build. Every commit after {@code startVersion} maintains the
 * index. The build copies the rows of that version in <em>units</em>, each of which is one
 * transaction, and then removes the copies of rows that were deleted before they were copied.
 *
 * @param startVersion the commit that created the index, or 0 before it. The horizon stays at or
 *     below it until the build ends.
 * @param units null until they are planned
 * @param copiedUnitWords the numbers of the committed units, as the words of a bit set
 */
@Tag("IndexBuild")
public record IndexBuild(long startVersion, @Nullable Units units, long[] copiedUnitWords) {
  /** A division of the table's rows. */
  @Tag("Units")
  public sealed interface Units {
    int getUnitCount();

    /**
     * Returns the shards that {@code unit} reads. Each unit starts with another one, so that
     * concurrent units do not queue on one leader.
     */
    default IntStream streamShardIndexes(int unit, int shardCount) {
      return IntStream.range(0, shardCount).map(offset -> (unit + offset) % shardCount);
    }
  }

  /** Unit i has the shards whose index is i modulo {@code shardCount}. */
  @Tag("ShardUnits")
  public record ShardUnits(int shardCount) implements Units {
    @Override
    public int getUnitCount() {
      return shardCount;
    }

    @Override
    public IntStream streamShardIndexes(int unit, int mapShardCount) {
      return IntStream.range(0, mapShardCount).filter(index -> index % shardCount == unit);
    }
  }

  /**
   * Unit i has the rows of all shards whose column {@code ordinal} is at least {@code bounds[i -
   * 1]} and below {@code bounds[i]}. The first and the last range are open, and the last includes
   * NULL.
   */
  @Tag("RangeUnits")
  public record RangeUnits(int ordinal, long[] bounds) implements Units {
    @Override
    public int getUnitCount() {
      return bounds.length + 1;
    }
  }

  public boolean isUnitCopied(int unit) {
    return BitSet.valueOf(copiedUnitWords).get(unit);
  }

  public boolean isCopied() {
    return units != null && BitSet.valueOf(copiedUnitWords).cardinality() == units.getUnitCount();
  }

  public IndexBuild withCopiedUnit(int unit) {
    BitSet copiedUnits = BitSet.valueOf(copiedUnitWords);
    copiedUnits.set(unit);
    return new IndexBuild(startVersion, units, copiedUnits.toLongArray());
  }
}

package dev.convoy.storage.table;

import static java.util.Objects.requireNonNull;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The delete marks of one segment. Immutable. An aborted mark counts as absent, and a position has
 * at most one other mark. The marks of a statement that deletes many rows form a compressed
 * <em>layer</em>; the others are listed by ascending position.
 */
public record DeleteMarks(int[] positions, WriteStamp[] stamps, List<Layer> layers) {
  public static final DeleteMarks NONE = new DeleteMarks(new int[0], new WriteStamp[0], List.of());

  private static final int MIN_LAYER_SIZE = 64;
  private static final int LISTED_MARK_BYTES = 40;
  private static final int LAYER_OVERHEAD_BYTES = 256;

  public record Layer(WriteStamp stamp, RoaringBitmap positions) {}

  public boolean isEmpty() {
    return positions.length == 0 && layers.isEmpty();
  }

  long estimateHeapBytes() {
    long byteCount = (long) LISTED_MARK_BYTES * positions.length;
    for (Layer layer : layers) {
      byteCount += LAYER_OVERHEAD_BYTES + layer.positions().getLongSizeInBytes();
    }
    return byteCount;
  }

  @Nullable WriteStamp findStamp(int position) {
    for (Layer layer : layers) {
      if (!layer.stamp().isAborted() && layer.positions().contains(position)) {
        return layer.stamp();
      }
    }
    int index = Arrays.binarySearch(positions, position);
    return index < 0 || stamps[index].isAborted() ? null : stamps[index];
  }

  public int count(Predicate<WriteStamp> isCounted) {
    int count = 0;
    for (WriteStamp stamp : stamps) {
      count += isCounted.test(stamp) ? 1 : 0;
    }
    for (Layer layer : layers) {
      count += isCounted.test(layer.stamp()) ? layer.positions().getCardinality() : 0;
    }
    return count;
  }

  /**
   * Writes the ascending positions from {@code start} to before {@code end} whose mark passes
   * {@code isIncluded}, less {@code start}, to {@code rows}. Returns their count.
   */
  public int findRows(int start, int end, Predicate<WriteStamp> isIncluded, int[] rows) {
    int count = 0;
    int firstIndex = Arrays.binarySearch(positions, start);
    for (int i = firstIndex >= 0 ? firstIndex : -firstIndex - 1;
        i < positions.length && positions[i] < end;
        i++) {
      if (isIncluded.test(stamps[i])) {
        rows[count++] = positions[i] - start;
      }
    }
    if (layers.isEmpty()) {
      return count;
    }
    IntBuffer output = IntBuffer.wrap(rows).position(count);
    for (Layer layer : layers) {
      if (isIncluded.test(layer.stamp())) {
        layer
            .positions()
            .forEachInRange(start, end - start, position -> output.put(position - start));
      }
    }
    Arrays.sort(rows, 0, output.position());
    return output.position();
  }

  /** Returns the positions whose mark passes {@code isIncluded}. */
  public RoaringBitmap collectPositions(Predicate<WriteStamp> isIncluded) {
    RoaringBitmap included = new RoaringBitmap();
    for (int i = 0; i < positions.length; i++) {
      if (isIncluded.test(stamps[i])) {
        included.add(positions[i]);
      }
    }
    for (Layer layer : layers) {
      if (isIncluded.test(layer.stamp())) {
        included.or(layer.positions());
      }
    }
    included.runOptimize();
    return included;
  }

  /** Visits the stamp and the position of each mark that is not aborted, in any order. */
  public void forEachMark(ObjIntConsumer<WriteStamp> visitor) {
    for (int i = 0; i < positions.length; i++) {
      if (!stamps[i].isAborted()) {
        visitor.accept(stamps[i], positions[i]);
      }
    }
    for (Layer layer : layers) {
      if (!layer.stamp().isAborted()) {
        layer.positions().stream().forEach(position -> visitor.accept(layer.stamp(), position));
      }
    }
  }

  /** Returns these marks plus marks at the ascending {@code newPositions}, which have none. */
  DeleteMarks add(int[] newPositions, WriteStamp stamp) {
    // The new marks join no layer yet, because their prepare may still be rejected.
    boolean isCompressionDue =
        (positions.length + newPositions.length) / MIN_LAYER_SIZE
            > positions.length / MIN_LAYER_SIZE;
    DeleteMarks old = isCompressionDue ? compress() : this;
    if (newPositions.length < MIN_LAYER_SIZE) {
      return old.addListed(newPositions, stamp);
    }
    List<Layer> newLayers = new ArrayList<>(old.layers);
    newLayers.add(createLayer(stamp, RoaringBitmap.bitmapOf(newPositions)));
    return new DeleteMarks(old.positions, old.stamps, List.copyOf(newLayers));
  }

  private DeleteMarks addListed(int[] newPositions, WriteStamp stamp) {
    int[] mergedPositions = new int[positions.length + newPositions.length];
    WriteStamp[] mergedStamps = new WriteStamp[mergedPositions.length];
    int count = 0;
    for (int old = 0, added = 0; old < positions.length || added < newPositions.length; ) {
      if (old == positions.length
          || (added < newPositions.length && newPositions[added] < positions[old])) {
        mergedPositions[count] = newPositions[added++];
        mergedStamps[count++] = stamp;
      } else {
        mergedPositions[count] = positions[old];
        mergedStamps[count] = stamps[old];
        count += stamps[old++].isAborted() ? 0 : 1;
      }
    }
    return new DeleteMarks(
        Arrays.copyOf(mergedPositions, count), Arrays.copyOf(mergedStamps, count), layers);
  }

  /**
   * Drops the aborted marks, and combines those with equal outcomes. No stamp may be decided
   * meanwhile.
   */
  public DeleteMarks compress() {
    Map<WriteStamp.OutcomeKey, Integer> counts = new HashMap<>();
    for (WriteStamp stamp : stamps) {
      counts.merge(stamp.getOutcomeKey(), 1, Integer::sum);
    }
    Map<WriteStamp.OutcomeKey, Layer> merged = new LinkedHashMap<>();
    Function<WriteStamp, RoaringBitmap> getLayer =
        stamp ->
            merged
                .computeIfAbsent(stamp.getOutcomeKey(), _ -> new Layer(stamp, new RoaringBitmap()))
                .positions();
    for (Layer layer : layers) {
      if (!layer.stamp().isAborted()) {
        getLayer.apply(layer.stamp()).or(layer.positions());
      }
    }
    IntStream.Builder listed = IntStream.builder();
    for (int i = 0; i < positions.length; i++) {
      if (stamps[i].isAborted()) {
        continue;
      }
      WriteStamp.OutcomeKey key = stamps[i].getOutcomeKey();
      if (merged.containsKey(key) || counts.getOrDefault(key, 0) >= MIN_LAYER_SIZE) {
        getLayer.apply(stamps[i]).add(positions[i]);
      } else {
        listed.add(i);
      }
    }
    int[] indexes = listed.build().toArray();
    return new DeleteMarks(
        Arrays.stream(indexes).map(i -> positions[i]).toArray(),
        Arrays.stream(indexes).mapToObj(i -> stamps[i]).toArray(WriteStamp[]::new),
        merged.values().stream()
            .map(layer -> createLayer(layer.stamp(), layer.positions()))
            .toList());
  }

  private static Layer createLayer(WriteStamp stamp, RoaringBitmap positions) {
    positions.runOptimize();
    positions.trim();
    return new Layer(stamp, positions);
  }

  static boolean isPresent(@Nullable WriteStamp mark) {
    return mark != null && !mark.isAborted();
  }

  /** Returns the marks of an array with a stamp or null at each position. */
  public static DeleteMarks collect(@Nullable WriteStamp[] stampsByPosition) {
    int[] positions =
        IntStream.range(0, stampsByPosition.length)
            .filter(position -> isPresent(stampsByPosition[position]))
            .toArray();
    WriteStamp[] stamps =
        Arrays.stream(positions)
            .mapToObj(position -> requireNonNull(stampsByPosition[position]))
            .toArray(WriteStamp[]::new);
    return positions.length == 0 ? NONE : new DeleteMarks(positions, stamps, List.of()).compress();
  }
}

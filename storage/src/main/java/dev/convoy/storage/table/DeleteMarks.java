package dev.convoy.storage.table;

import static java.util.Objects.requireNonNull;

import dev.convoy.storage.Outcome;
import dev.convoy.storage.segment.Segment;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The delete marks of one segment. Immutable. An aborted mark counts as absent, and a position has
 * at most one other mark.
 *
 * <p>Many marks with one outcome form a compressed <em>layer</em>, as do all marks through the
 * horizon. The others are listed in {@link MarkRun}s, oldest first, each over twice as large as the
 * next. A mark is therefore copied a logarithmic number of times, and the marks after a recent
 * version are mostly in small runs. While an old snapshot holds back the horizon, committed marks
 * move to a {@link MarkFile}.
 */
public final class DeleteMarks {
  /** The heap that a mark outside the layers takes. */
  public static final int LISTED_MARK_BYTES = Integer.BYTES + Long.BYTES;

  private static final int MIN_LAYER_SIZE = 64;
  // A lookup visits every layer, so beyond this many they must be large.
  private static final int MAX_SMALL_LAYER_COUNT = 16;
  private static final int MIN_LARGE_LAYER_SIZE = 1024;
  private static final int MIN_RUN_SIZE = 16;
  private static final int LAYER_OVERHEAD_BYTES = 256;
  // A compression copies at most this many bytes of layers for each mark added since the last.
  private static final int COPIED_BYTES_PER_MARK = 64;

  // A file takes about 1 kB of heap itself.
  private static final int MIN_SPILLED_BYTES = 3 << 10;
  // A new file copies the marks of the old one. The last file of a segment may copy more.
  private static final int MAX_COPIES_PER_SPILLED_MARK = 64;

  private static final int MARKS_PER_FILTER_WORD = 4;
  private static final int MAX_FILTER_WORD_COUNT = 2048;
  private static final long[] NO_FILTER = new long[0];

  public static final DeleteMarks NONE = new DeleteMarks(List.of(), List.of(), MIN_LAYER_SIZE);

  private final List<MarkRun> runs;
  private final List<Layer> layers;
  private final @Nullable MarkFile file;
  // The number of further marks after which a compression is due.
  private final long uncompressedCapacity;
  private final long layerBytes;
  private final long heapBytes;
  // Empty, or a bit for each position in the runs and layers, modulo the size. Later instances
  // share it, and set
  // further bits.
  private final long[] filterWords;

  public record Layer(WriteStamp stamp, RoaringBitmap positions) {}

  public record Mark(int position, WriteStamp stamp) {}

  public record EncodedMarks(int[] positions, long[] stamps) {}

  private DeleteMarks(List<MarkRun> runs, List<Layer> layers, long uncompressedCapacity) {
    this(runs, layers, estimateLayerBytes(layers), uncompressedCapacity, NO_FILTER, null);
  }

  private DeleteMarks(
      List<MarkRun> runs,
      List<Layer> layers,
      long layerBytes,
      long uncompressedCapacity,
      long[] filterWords,
      @Nullable MarkFile file) {
    this.file = file;
    this.layerBytes = layerBytes;
    this.filterWords = filterWords;
    this.runs = List.copyOf(runs);
    this.layers = List.copyOf(layers);
    this.uncompressedCapacity = uncompressedCapacity;
    long byteCount = layerBytes + (long) Long.BYTES * filterWords.length;
    for (MarkRun run : runs) {
      byteCount += run.estimateHeapBytes();
    }
    heapBytes = byteCount + (file == null ? 0 : file.estimateHeapBytes());
  }

  /** Returns {@code marks}, which may have any order, and {@code layers}. */
  public static DeleteMarks of(List<Mark> marks, List<Layer> layers) {
    MarkRun.Builder run = new MarkRun.Builder(marks.size());
    marks.stream()
        .sorted(Comparator.comparingInt(Mark::position))
        .forEachOrdered(mark -> run.addMark(mark.position(), mark.stamp()));
    return compress(run.buildRun(), layers, Outcome.ABORTED);
  }

  /** Returns the marks of an array with a stamp or null at each position. */
  public static DeleteMarks collect(@Nullable WriteStamp[] stampsByPosition) {
    List<Mark> marks = new ArrayList<>();
    for (int position = 0; position < stampsByPosition.length; position++) {
      WriteStamp stamp = stampsByPosition[position];
      if (stamp != null) {
        marks.add(new Mark(position, stamp));
      }
    }
    return of(marks, List.of());
  }

  public boolean isEmpty() {
    return runs.isEmpty() && layers.isEmpty() && file == null;
  }

  public long estimateHeapBytes() {
    return heapBytes;
  }

  private static long estimateLayerBytes(List<Layer> layers) {
    long byteCount = 0;
    for (Layer layer : layers) {
      byteCount += estimateLayerBytes(layer);
    }
    return byteCount;
  }

  private static long estimateLayerBytes(Layer layer) {
    return LAYER_OVERHEAD_BYTES + layer.positions().getLongSizeInBytes();
  }

  /**
   * Returns about how much heap a new file would save for the marks that pass {@code filter}, in a
   * segment of {@code rowCount} rows. Returns 0 if that is not worth writing it.
   */
  public long estimateSpillableBytes(DeleteFilter filter, int rowCount) {
    long byteCount = estimateVersionBytes(filter);
    if (byteCount < MIN_SPILLED_BYTES || (file != null && file.isCorrupt())) {
      return 0;
    }
    int copiedCount = file == null ? 0 : file.positions().getCardinality();
    return byteCount / LISTED_MARK_BYTES >= copiedCount / MAX_COPIES_PER_SPILLED_MARK
            || copiedCount + countHeapMarks(filter) == rowCount
        ? byteCount
        : 0;
  }

  /**
   * Returns about how much less heap the marks that pass {@code filter} would take as one layer.
   */
  private long estimateVersionBytes(DeleteFilter filter) {
    long byteCount = 0;
    for (MarkRun run : runs) {
      byteCount += (long) LISTED_MARK_BYTES * run.countMarks(filter);
    }
    long largestLayerBytes = 0;
    for (Layer layer : layers) {
      long bytes = filter.test(layer.stamp()) ? estimateLayerBytes(layer) : 0;
      byteCount += bytes;
      largestLayerBytes = Math.max(largestLayerBytes, bytes);
    }
    return byteCount - largestLayerBytes;
  }

  public @Nullable MarkFile getFile() {
    return file;
  }

  /** Returns the segment with the versions of the file, unless that is absent or lost. */
  public Optional<Segment> findFileSegment() {
    return Optional.ofNullable(file).map(MarkFile::versions).map(MarkFile.Versions::segment);
  }

  /** Returns the runs and layers of these marks with {@code newFile}, which has other marks. */
  public DeleteMarks withFile(@Nullable MarkFile newFile) {
    return file == null && newFile == null
        ? this
        : new DeleteMarks(runs, layers, layerBytes, uncompressedCapacity, filterWords, newFile);
  }

  /**
   * Writes the marks of the current file and the other commits after {@code horizon} to a new file,
   * or returns null if there are no such commits. Stamps may be decided meanwhile.
   */
  public @Nullable MarkFile writeFile(long horizon, SegmentFiles files) {
    DeleteFilter isMoved = new DeleteFilter(Math.max(0, horizon), WriteStamp.PENDING, _ -> false);
    if (countHeapMarks(isMoved) == 0) {
      return null;
    }
    long[] versions = new long[findLastPosition() + 1];
    withFile(null)
        .forEachMark(
            (stamp, position) -> {
              if (isMoved.test(stamp)) {
                versions[position] = stamp.getVersion();
              }
            });
    if (file != null) {
      file.forEachVersion(
          DeleteFilter.COMMITTED, (version, position) -> versions[position] = version);
    }
    return MarkFile.write(versions, files);
  }

  private int findLastPosition() {
    int last = file == null ? 0 : file.positions().last();
    for (MarkRun run : runs) {
      last = Math.max(last, run.getLastPosition());
    }
    for (Layer layer : layers) {
      last = Math.max(last, layer.positions().isEmpty() ? 0 : layer.positions().last());
    }
    return last;
  }

  /**
   * Replaces the current file by {@code newFile}, which {@link #writeFile} has returned for these
   * or for earlier marks with that file. No stamp may be decided meanwhile.
   */
  public DeleteMarks moveToFile(MarkFile newFile) {
    RoaringBitmap moved = newFile.positions();
    return compress(
            mergeRuns().removeMarks(moved),
            layers.stream()
                .map(
                    layer ->
                        new Layer(layer.stamp(), RoaringBitmap.andNot(layer.positions(), moved)))
                .toList(),
            Outcome.ABORTED)
        .withFile(newFile);
  }

  /** As {@link #compress}, and without the file, which has no version after {@code horizon}. */
  public DeleteMarks dropFile(long horizon) {
    Layer layer = new Layer(WriteStamp.ofOutcome(horizon), requireNonNull(file).positions());
    return compress(mergeRuns(), ImmutableLists.concatenate(layers, List.of(layer)), horizon);
  }

  public List<Layer> getLayers() {
    return layers;
  }

  /**
   * Returns the marks outside the layers and the file, including aborted ones. A stamp is encoded
   * as its commit version, or by {@code encodeStamp} if it was pending when these marks were
   * created.
   */
  public EncodedMarks encodeListedMarks(ToLongFunction<WriteStamp> encodeStamp) {
    int count = runs.stream().mapToInt(MarkRun::getSize).sum();
    EncodedMarks encoded = new EncodedMarks(new int[count], new long[count]);
    int offset = 0;
    for (MarkRun run : runs) {
      run.encodeMarks(encodeStamp, encoded, offset);
      offset += run.getSize();
    }
    return encoded;
  }

  /**
   * Returns the stamp of the mark at {@code position}. A committed one may have a later version
   * than its delete, and another on each replica.
   */
  public @Nullable WriteStamp findStamp(int position) {
    return file != null && file.positions().contains(position)
        ? WriteStamp.ofOutcome(file.getMaxVersion())
        : findHeapStamp(position);
  }

  private @Nullable WriteStamp findHeapStamp(int position) {
    if (filterWords.length > 0
        && (filterWords[getWordIndex(filterWords, position)] & (1L << position)) == 0) {
      return null;
    }
    for (Layer layer : layers) {
      if (!layer.stamp().isAborted() && layer.positions().contains(position)) {
        return layer.stamp();
      }
    }
    for (MarkRun run : runs) {
      WriteStamp stamp = run.findStamp(position);
      if (isPresent(stamp)) {
        return stamp;
      }
    }
    return null;
  }

  boolean hasAbortedMark() {
    return runs.stream().anyMatch(MarkRun::hasAbortedMark)
        || layers.stream().anyMatch(layer -> layer.stamp().isAborted());
  }

  public int countMarks(DeleteFilter filter) {
    return countHeapMarks(filter) + (file == null ? 0 : file.countMarks(filter));
  }

  /**
   * Returns a lower bound of the number of commits through {@code version}, and reads no file. It
   * is exact if there is no later commit.
   */
  int estimateMarksThrough(long version) {
    return countHeapMarks(DeleteFilter.selectThrough(version))
        + (file == null ? 0 : file.histogram().estimateCountThrough(version));
  }

  private int countHeapMarks(DeleteFilter filter) {
    int count = 0;
    for (MarkRun run : runs) {
      count += run.countMarks(filter);
    }
    for (Layer layer : layers) {
      count += filter.test(layer.stamp()) ? layer.positions().getCardinality() : 0;
    }
    return count;
  }

  /** Returns whether {@code position} has a mark that passes {@code filter}. */
  public boolean hasMark(int position, DeleteFilter filter) {
    if (file != null && file.positions().contains(position)) {
      return file.isMarkIncluded(position, filter);
    }
    WriteStamp stamp = findHeapStamp(position);
    return stamp != null && filter.test(stamp);
  }

  /** Visits the positions whose mark passes {@code filter}, in any order. */
  public void forEachPosition(DeleteFilter filter, IntConsumer visitor) {
    if (file != null) {
      file.forEachPosition(filter, visitor);
    }
    for (MarkRun run : runs) {
      run.forEachPosition(filter, visitor);
    }
    for (Layer layer : layers) {
      if (filter.test(layer.stamp())) {
        layer.positions().forEach((int position) -> visitor.accept(position));
      }
    }
  }

  /** Returns the positions whose mark passes {@code filter}. */
  public RoaringBitmap collectPositions(DeleteFilter filter) {
    RoaringBitmap included = new RoaringBitmap();
    forEachPosition(filter, included::add);
    return included;
  }

  /** Visits the stamp and the position of each mark that is not aborted, in any order. */
  public void forEachMark(ObjIntConsumer<WriteStamp> visitor) {
    if (file != null) {
      file.forEachMark(visitor);
    }
    runs.forEach(run -> run.forEachMark(visitor));
    for (Layer layer : layers) {
      if (!layer.stamp().isAborted()) {
        layer.positions().stream().forEach(position -> visitor.accept(layer.stamp(), position));
      }
    }
  }

  /**
   * Returns these marks plus marks at the ascending {@code newPositions}, which have none. No
   * snapshot or compaction may need to tell the versions through {@code horizon} apart.
   */
  DeleteMarks add(int[] newPositions, WriteStamp stamp, long horizon) {
    // The new marks join no other layer yet, because their prepare may still be rejected.
    DeleteMarks old = uncompressedCapacity <= 0 ? compress(horizon) : this;
    long capacity = old.uncompressedCapacity - newPositions.length;
    long[] words = uncompressedCapacity <= 0 ? growFilter() : filterWords;
    for (int i = 0; i < newPositions.length && words.length > 0; i++) {
      setFilterBit(words, newPositions[i]);
    }
    if (newPositions.length >= getMinLayerSize(old.layers.size() + 1)) {
      List<Layer> newLayers = new ArrayList<>(old.layers);
      newLayers.add(optimizeLayer(new Layer(stamp, RoaringBitmap.bitmapOf(newPositions))));
      return new DeleteMarks(
          old.runs, newLayers, estimateLayerBytes(newLayers), capacity, words, file);
    }
    MarkRun run = MarkRun.of(newPositions, stamp);
    List<MarkRun> newRuns = new ArrayList<>(old.runs);
    while (!newRuns.isEmpty()
        && newRuns.getLast().getSize() <= Math.max(MIN_RUN_SIZE, 2 * run.getSize())) {
      run = newRuns.removeLast().mergeWith(run);
    }
    newRuns.add(run);
    return new DeleteMarks(newRuns, old.layers, old.layerBytes, capacity, words, file);
  }

  /** As {@link #add}, for any number of positions. */
  DeleteMarks addLayer(Layer layer, long horizon) {
    DeleteMarks old = compress(horizon);
    return new DeleteMarks(
            old.runs,
            ImmutableLists.concatenate(old.layers, List.of(optimizeLayer(layer))),
            old.uncompressedCapacity)
        .withFile(file);
  }

  private static int getMinLayerSize(int layerCount) {
    return layerCount <= MAX_SMALL_LAYER_COUNT ? MIN_LAYER_SIZE : MIN_LARGE_LAYER_SIZE;
  }

  /**
   * Returns the filter, or a larger one if the committed marks have outgrown it. It spares changes
   * by key most searches.
   */
  private long[] growFilter() {
    int wordCount =
        Math.min(
            MAX_FILTER_WORD_COUNT,
            Integer.highestOneBit(countHeapMarks(DeleteFilter.COMMITTED) / MARKS_PER_FILTER_WORD));
    boolean hasSmallDeletes = runs.stream().mapToInt(MarkRun::getSize).sum() >= MIN_LAYER_SIZE;
    if (!hasSmallDeletes || wordCount <= filterWords.length) {
      return filterWords;
    }
    long[] words = new long[wordCount];
    withFile(null)
        .forEachPosition(DeleteFilter.NOT_ABORTED, position -> setFilterBit(words, position));
    return words;
  }

  private static void setFilterBit(long[] words, int position) {
    words[getWordIndex(words, position)] |= 1L << position;
  }

  private static int getWordIndex(long[] words, int position) {
    return (position / Long.SIZE) & (words.length - 1);
  }

  /**
   * Drops the aborted marks, and combines those with equal outcomes and those through {@code
   * horizon}. No stamp may be decided meanwhile.
   */
  public DeleteMarks compress(long horizon) {
    return compress(mergeRuns(), layers, horizon).withFile(file);
  }

  private MarkRun mergeRuns() {
    return runs.reversed().stream()
        .reduce(MarkRun::mergeWith)
        .orElseGet(() -> new MarkRun.Builder(0).buildRun());
  }

  private static DeleteMarks compress(MarkRun marks, List<Layer> layers, long horizon) {
    Map<WriteStamp.OutcomeKey, Layer> merged = createEmptyLayers(marks, layers, horizon);
    List<MarkRun> dissolvedLayers = new ArrayList<>();
    for (Layer layer : layers) {
      Layer target = merged.get(layer.stamp().getOutcomeKey(horizon));
      if (target != null) {
        target.positions().or(layer.positions());
      } else if (!layer.stamp().isAborted()) {
        dissolvedLayers.add(MarkRun.of(layer.positions().toArray(), layer.stamp()));
      }
    }
    MarkRun listed =
        dissolvedLayers.stream()
            .reduce(MarkRun::mergeWith)
            .map(marks::mergeWith)
            .orElse(marks)
            .moveMarks(merged, horizon);
    if (listed.getSize() == 0 && merged.isEmpty()) {
      return NONE;
    }
    List<Layer> newLayers = merged.values().stream().map(DeleteMarks::optimizeLayer).toList();
    return new DeleteMarks(
        listed.getSize() == 0 ? List.of() : List.of(listed),
        newLayers,
        Math.max(
            MIN_LAYER_SIZE,
            listed.getSize() + estimateLayerBytes(newLayers) / COPIED_BYTES_PER_MARK));
  }

  /** Returns a layer for each outcome that has enough marks. */
  private static Map<WriteStamp.OutcomeKey, Layer> createEmptyLayers(
      MarkRun marks, List<Layer> layers, long horizon) {
    Map<WriteStamp.OutcomeKey, Integer> counts = new HashMap<>();
    Map<WriteStamp.OutcomeKey, Layer> created = new LinkedHashMap<>();
    ObjIntConsumer<WriteStamp> countMarks =
        (stamp, count) -> {
          WriteStamp.OutcomeKey key = stamp.getOutcomeKey(horizon);
          if (!stamp.isAborted() && counts.merge(key, count, Integer::sum) >= MIN_LAYER_SIZE) {
            created.computeIfAbsent(
                key,
                _ ->
                    new Layer(
                        stamp.isCommittedThrough(horizon) ? WriteStamp.ofOutcome(horizon) : stamp,
                        new RoaringBitmap()));
          }
        };
    layers.forEach(layer -> countMarks.accept(layer.stamp(), layer.positions().getCardinality()));
    marks.countOutcomes(horizon, MIN_LAYER_SIZE, countMarks);
    int minSize = getMinLayerSize(created.size());
    created.keySet().removeIf(key -> counts.getOrDefault(key, 0) < minSize);
    return created;
  }

  private static Layer optimizeLayer(Layer layer) {
    layer.positions().runOptimize();
    layer.positions().trim();
    return layer;
  }

  static boolean isPresent(@Nullable WriteStamp mark) {
    return mark != null && !mark.isAborted();
  }
}

package dev.convoy.storage.table;

import dev.convoy.storage.segment.ValueSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a table: a node of an immutable B-tree, ordered by the minimum of the order
 * column and then by id. Each node summarizes its segments, so a search or a change visits few
 * nodes. Nodes that shrink are not merged.
 */
public final class SegmentIndex {
  static final SegmentIndex EMPTY = new SegmentIndex(List.of(), List.of());

  private static final int MAX_FANOUT = 32;
  // Each gateway allocates row ids from a range of its own.
  private static final int MAX_ROW_ID_RANGE_COUNT = 1024;
  private static final Comparator<StoredSegment> ORDER =
      Comparator.<StoredSegment>comparingLong(stored -> stored.segment().getOrderMinimum())
          .thenComparingLong(StoredSegment::id);

  // A leaf has members, and any other node has children.
  private final List<StoredSegment> members;
  private final List<SegmentIndex> children;
  private final Totals totals;

  // Computed on first use. A race computes an equal value twice.
  private @Nullable ColumnRanges ranges;
  private @Nullable ValueSet rowIds;
  // By stored ordinal, the minimum and the maximum of each member.
  private volatile Map<Integer, long[]> memberBounds = Map.of();

  /** {@code markBytes} is the heap that the delete marks take. */
  public record Totals(
      int segmentCount, long byteCount, long markBytes, long minimumId, long maximumId) {
    static final Totals NONE = new Totals(0, 0, 0, Long.MAX_VALUE, Long.MIN_VALUE);

    static Totals of(StoredSegment stored) {
      return new Totals(
          1,
          stored.segment().getByteCount(),
          stored.marks().estimateHeapBytes(),
          stored.id(),
          stored.id());
    }

    Totals add(Totals other) {
      return new Totals(
          segmentCount + other.segmentCount,
          byteCount + other.byteCount,
          markBytes + other.markBytes,
          Math.min(minimumId, other.minimumId),
          Math.max(maximumId, other.maximumId));
    }
  }

  private SegmentIndex(List<StoredSegment> members, List<SegmentIndex> children) {
    this.members = List.copyOf(members);
    this.children = List.copyOf(children);
    Totals sum = Totals.NONE;
    for (StoredSegment member : members) {
      sum = sum.add(Totals.of(member));
    }
    for (SegmentIndex child : children) {
      sum = sum.add(child.totals);
    }
    totals = sum;
  }

  /** Creates a node that differs from {@code original} only in delete marks. */
  private SegmentIndex(
      SegmentIndex original,
      List<StoredSegment> members,
      List<SegmentIndex> children,
      long addedMarkBytes) {
    this.members = members;
    this.children = children;
    totals = original.totals.add(new Totals(0, 0, addedMarkBytes, Long.MAX_VALUE, Long.MIN_VALUE));
    ranges = original.ranges;
    rowIds = original.rowIds;
    memberBounds = original.memberBounds;
  }

  static SegmentIndex of(List<StoredSegment> segments) {
    return createRoot(createLeaves(segments.stream().sorted(ORDER).toList()));
  }

  public Totals getTotals() {
    return totals;
  }

  /** The node must not be empty. */
  public ColumnRanges getRanges() {
    ColumnRanges current = ranges;
    if (current == null) {
      current =
          Stream.concat(
                  members.stream().map(member -> ColumnRanges.of(member.segment())),
                  children.stream().map(SegmentIndex::getRanges))
              .reduce(ColumnRanges::union)
              .orElseThrow();
      ranges = current;
    }
    return current;
  }

  /** Returns a superset of the row ids. */
  ValueSet getRowIds() {
    ValueSet current = rowIds;
    if (current == null) {
      current =
          Stream.concat(
                  members.stream().map(member -> member.segment().getRowIdRanges()),
                  children.stream().map(SegmentIndex::getRowIds))
              .reduce(ValueSet.EMPTY, ValueSet::union)
              .coarsen(MAX_ROW_ID_RANGE_COUNT);
      rowIds = current;
    }
    return current;
  }

  /** Returns, in order, the members of the leaves whose whole path passes {@code mayMatch}. */
  public List<StoredSegment> findSegments(Predicate<SegmentIndex> mayMatch) {
    List<StoredSegment> found = new ArrayList<>();
    visitNodes(mayMatch, node -> found.addAll(node.members));
    return found;
  }

  /**
   * Returns, in order, the segments whose column ranges allow a match of {@code filter}, and
   * possibly others.
   */
  List<StoredSegment> findCandidates(RowFilter filter) {
    List<StoredSegment> found = new ArrayList<>();
    visitNodes(filter::mayMatch, node -> node.collectCandidates(filter, found));
    return found;
  }

  private void collectCandidates(RowFilter filter, List<StoredSegment> found) {
    boolean[] isExcluded = new boolean[members.size()];
    filter
        .getValueSets()
        .forEach(
            (columnIndex, values) -> {
              if (!values.containsNull()) {
                long[] bounds = getMemberBounds(filter.getStoredOrdinals()[columnIndex]);
                for (int i = 0; i < isExcluded.length; i++) {
                  isExcluded[i] =
                      isExcluded[i] || !values.overlaps(bounds[2 * i], bounds[2 * i + 1]);
                }
              }
            });
    for (int i = 0; i < isExcluded.length; i++) {
      if (!isExcluded[i]) {
        found.add(members.get(i));
      }
    }
  }

  private long[] getMemberBounds(int storedOrdinal) {
    long[] bounds = memberBounds.get(storedOrdinal);
    if (bounds == null) {
      bounds =
          members.stream()
              .map(member -> member.segment().getColumn(storedOrdinal))
              .flatMapToLong(column -> LongStream.of(column.minimum(), column.maximum()))
              .toArray();
      Map<Integer, long[]> extended = new HashMap<>(memberBounds);
      extended.put(storedOrdinal, bounds);
      memberBounds = Map.copyOf(extended);
    }
    return bounds;
  }

  private void visitNodes(Predicate<SegmentIndex> mayMatch, Consumer<SegmentIndex> visitor) {
    if (totals.segmentCount() > 0 && mayMatch.test(this)) {
      visitor.accept(this);
      for (SegmentIndex child : children) {
        child.visitNodes(mayMatch, visitor);
      }
    }
  }

  public List<StoredSegment> listSegments() {
    return findSegments(_ -> true);
  }

  public List<StoredSegment> findByIds(ValueSet ids) {
    return findSegments(node -> ids.overlaps(node.totals.minimumId(), node.totals.maximumId()))
        .stream()
        .filter(stored -> ids.overlaps(stored.id(), stored.id()))
        .toList();
  }

  /** Returns the segments that have delete marks. */
  public List<StoredSegment> findMarked() {
    return findSegments(node -> node.totals.markBytes() > 0).stream()
        .filter(stored -> !stored.marks().isEmpty())
        .toList();
  }

  /** Returns the segment of {@code earlier} with its current delete marks, or null. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable StoredSegment findCurrent(StoredSegment earlier) {
    if (!children.isEmpty()) {
      return children.get(findChildIndex(earlier)).findCurrent(earlier);
    }
    int index = Collections.binarySearch(members, earlier, ORDER);
    return index >= 0 && members.get(index).segment() == earlier.segment()
        ? members.get(index)
        : null;
  }

  /** Adds {@code stored}, or replaces the segment that has its id. */
  SegmentIndex put(StoredSegment stored) {
    return createRoot(change(stored, false));
  }

  SegmentIndex remove(StoredSegment stored) {
    return createRoot(change(stored, true));
  }

  /**
   * Replaces the segments with the ids of {@code marked}, from which they differ only in their
   * delete marks.
   */
  SegmentIndex replaceMarks(List<StoredSegment> marked) {
    List<StoredSegment> sorted = new ArrayList<>(marked);
    sorted.sort(ORDER);
    return sorted.isEmpty() ? this : replaceSortedMarks(sorted);
  }

  private SegmentIndex replaceSortedMarks(List<StoredSegment> marked) {
    long addedBytes = 0;
    if (children.isEmpty()) {
      List<StoredSegment> changed = new ArrayList<>(members);
      for (StoredSegment stored : marked) {
        StoredSegment replaced =
            changed.set(Collections.binarySearch(changed, stored, ORDER), stored);
        addedBytes += stored.marks().estimateHeapBytes() - replaced.marks().estimateHeapBytes();
      }
      return new SegmentIndex(this, changed, children, addedBytes);
    }
    List<SegmentIndex> changed = new ArrayList<>(children);
    for (int index = children.size() - 1, end = marked.size(); end > 0; index--) {
      SegmentIndex child = children.get(index);
      StoredSegment first = child.getFirstSegment();
      int start = end;
      while (start > 0 && ORDER.compare(marked.get(start - 1), first) >= 0) {
        start--;
      }
      if (start < end) {
        changed.set(index, child.replaceSortedMarks(marked.subList(start, end)));
        addedBytes += changed.get(index).totals.markBytes() - child.totals.markBytes();
      }
      end = start;
    }
    return new SegmentIndex(this, members, changed, addedBytes);
  }

  /** Returns the nodes that replace this one: none, one or two. */
  private List<SegmentIndex> change(StoredSegment stored, boolean isRemoval) {
    List<SegmentIndex> nodes =
        children.isEmpty() ? changeMembers(stored, isRemoval) : changeChild(stored, isRemoval);
    if (nodes.size() == 1 && nodes.getFirst().totals.segmentCount() == totals.segmentCount()) {
      // Only delete marks have changed.
      nodes.getFirst().ranges = ranges;
      nodes.getFirst().rowIds = rowIds;
      nodes.getFirst().memberBounds = memberBounds;
    }
    return nodes;
  }

  private List<SegmentIndex> changeMembers(StoredSegment stored, boolean isRemoval) {
    List<StoredSegment> changed = new ArrayList<>(members);
    int index = Collections.binarySearch(changed, stored, ORDER);
    if (index >= 0) {
      changed.remove(index);
    }
    if (!isRemoval) {
      changed.add(index >= 0 ? index : -index - 1, stored);
    }
    return createLeaves(changed);
  }

  private int findChildIndex(StoredSegment stored) {
    int index = children.size() - 1;
    while (index > 0 && ORDER.compare(children.get(index).getFirstSegment(), stored) > 0) {
      index--;
    }
    return index;
  }

  private List<SegmentIndex> changeChild(StoredSegment stored, boolean isRemoval) {
    int index = findChildIndex(stored);
    List<SegmentIndex> changed = new ArrayList<>(children);
    changed.addAll(index, changed.remove(index).change(stored, isRemoval));
    return createParents(changed);
  }

  private StoredSegment getFirstSegment() {
    return children.isEmpty() ? members.getFirst() : children.getFirst().getFirstSegment();
  }

  private static SegmentIndex createRoot(List<SegmentIndex> nodes) {
    return nodes.isEmpty()
        ? EMPTY
        : nodes.size() == 1 ? nodes.getFirst() : createRoot(createParents(nodes));
  }

  private static List<SegmentIndex> createLeaves(List<StoredSegment> segments) {
    return divideEvenly(segments, part -> new SegmentIndex(part, List.of()));
  }

  private static List<SegmentIndex> createParents(List<SegmentIndex> nodes) {
    return divideEvenly(nodes, part -> new SegmentIndex(List.of(), part));
  }

  private static <T> List<SegmentIndex> divideEvenly(
      List<T> entries, Function<List<T>, SegmentIndex> createNode) {
    List<SegmentIndex> nodes = new ArrayList<>();
    for (int start = 0, remaining = Math.ceilDiv(entries.size(), MAX_FANOUT);
        remaining > 0;
        remaining--) {
      int end = start + (entries.size() - start) / remaining;
      nodes.add(createNode.apply(entries.subList(start, end)));
      start = end;
    }
    return nodes;
  }
}

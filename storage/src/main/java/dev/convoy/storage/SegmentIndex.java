package dev.convoy.storage;

import dev.convoy.storage.segment.RowLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Predicate;

/**
 * The segments of a table, sorted by the minimum of their order column, in <em>groups</em> that
 * know the range of each column. A search or a change visits the groups and the members of a few.
 * Immutable.
 */
final class SegmentIndex {
  static final SegmentIndex EMPTY = new SegmentIndex(List.of());
  private static final int MAX_GROUP_SIZE = 128;

  private final List<Group> groups;

  /** Tests the ranges of non-NULL codes, which are indexed by stored ordinal. */
  interface RangeTest {
    boolean mayMatch(long[] minimums, long[] maximums);
  }

  private record Group(List<StoredSegment> members, long[] minimums, long[] maximums) {
    static Group of(List<StoredSegment> members) {
      long[] minimums = new long[members.getFirst().segment().getColumnCount()];
      long[] maximums = new long[minimums.length];
      Arrays.fill(minimums, Long.MAX_VALUE);
      Arrays.fill(maximums, Long.MIN_VALUE);
      for (StoredSegment stored : members) {
        for (int ordinal = 0; ordinal < minimums.length; ordinal++) {
          minimums[ordinal] =
              Math.min(minimums[ordinal], stored.segment().getColumn(ordinal).minimum());
          maximums[ordinal] =
              Math.max(maximums[ordinal], stored.segment().getColumn(ordinal).maximum());
        }
      }
      return new Group(List.copyOf(members), minimums, maximums);
    }
  }

  private SegmentIndex(List<Group> groups) {
    this.groups = groups;
  }

  private static long getSortKey(StoredSegment stored) {
    int ordinal = stored.segment().getOrderOrdinal();
    return ordinal == RowLayout.NONE ? 0 : stored.segment().getColumn(ordinal).minimum();
  }

  /** Returns, in order, the members of the groups that pass {@code test}. */
  List<StoredSegment> findSegments(RangeTest test) {
    List<StoredSegment> found = new ArrayList<>();
    for (Group group : groups) {
      if (test.mayMatch(group.minimums(), group.maximums())) {
        found.addAll(group.members());
      }
    }
    return found;
  }

  List<StoredSegment> listSegments() {
    return findSegments((_, _) -> true);
  }

  /** Adds {@code added} after the segments with an equal sort key. */
  SegmentIndex add(StoredSegment added) {
    long key = getSortKey(added);
    List<Group> newGroups = new ArrayList<>(groups);
    int groupIndex = Math.max(0, groups.size() - 1);
    while (groupIndex > 0 && getSortKey(groups.get(groupIndex).members().getFirst()) > key) {
      groupIndex--;
    }
    List<StoredSegment> members =
        new ArrayList<>(groups.isEmpty() ? List.of() : newGroups.remove(groupIndex).members());
    int position = members.size();
    while (position > 0 && getSortKey(members.get(position - 1)) > key) {
      position--;
    }
    members.add(position, added);
    int splitIndex = members.size() > MAX_GROUP_SIZE ? members.size() / 2 : 0;
    newGroups.add(groupIndex, Group.of(members.subList(splitIndex, members.size())));
    if (splitIndex > 0) {
      newGroups.add(groupIndex, Group.of(members.subList(0, splitIndex)));
    }
    return new SegmentIndex(newGroups);
  }

  /** Removes the segments that match {@code isRemoved}, and appends them to {@code removed}. */
  SegmentIndex remove(Predicate<StoredSegment> isRemoved, List<StoredSegment> removed) {
    List<Group> newGroups = new ArrayList<>(groups.size());
    List<StoredSegment> retained = new ArrayList<>();
    for (Group group : groups) {
      retained.clear();
      for (StoredSegment stored : group.members()) {
        (isRemoved.test(stored) ? removed : retained).add(stored);
      }
      if (!retained.isEmpty()) {
        newGroups.add(retained.size() == group.members().size() ? group : Group.of(retained));
      }
    }
    return new SegmentIndex(newGroups);
  }

  /**
   * Adds a delete mark at each position. The keys of {@code positionsByIndex} are indexes into
   * {@link #listSegments}.
   */
  SegmentIndex addMarks(NavigableMap<Integer, int[]> positionsByIndex, WriteStamp stamp) {
    List<Group> newGroups = new ArrayList<>(groups.size());
    int start = 0;
    for (Group group : groups) {
      Map<Integer, int[]> changes = positionsByIndex.subMap(start, start + group.members().size());
      List<StoredSegment> members =
          changes.isEmpty() ? group.members() : new ArrayList<>(group.members());
      for (Map.Entry<Integer, int[]> change : changes.entrySet()) {
        StoredSegment stored = members.get(change.getKey() - start);
        members.set(
            change.getKey() - start,
            stored.withMarks(stored.marks().add(change.getValue(), stamp)));
      }
      newGroups.add(new Group(members, group.minimums(), group.maximums()));
      start += members.size();
    }
    return new SegmentIndex(newGroups);
  }
}

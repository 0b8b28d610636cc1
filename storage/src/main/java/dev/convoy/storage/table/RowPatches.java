package dev.convoy.storage.table;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.convoy.storage.RowIds;
import dev.convoy.storage.segment.PatchLog;
import dev.convoy.storage.segment.PatchSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The updates of the rows of one segment, or of the recent rows, that left them in place.
 * Immutable; only the latest instance may be extended.
 *
 * <p>A patch stands for the delete of its row and the insert of a row with a successor id, both by
 * its stamp. The stored row and its patches that are not aborted are thus consecutive <em>row
 * versions</em>. A delete mark belongs to the last.
 */
public final class RowPatches {
  public static final RowPatches NONE =
      new RowPatches(PatchLog.EMPTY, new WriteStamp[0], new long[0], 0);

  private static final int GROUP_SIZE = 8;
  // A reference to a stamp, a share of that stamp, and one of a group's version.
  private static final int BYTES_PER_ENTRY = 12;

  private final PatchLog log;
  private final WriteStamp[] stamps;
  // For each of the leading groups of entries whose stamps are all decided, the highest version
  // through its end.
  private final long[] groupVersions;
  private final int decidedGroupCount;
  private final long creationNanos = System.nanoTime();
  private final long heapBytes;

  /**
   * The row versions at {@code positions} that {@code selection} gives. {@code stamp} is that of
   * one of their patches.
   */
  record Versions(PatchSelection selection, RoaringBitmap positions, WriteStamp stamp) {}

  private RowPatches(
      PatchLog log, WriteStamp[] stamps, long[] groupVersions, int decidedGroupCount) {
    this.log = log;
    this.stamps = stamps;
    this.groupVersions = groupVersions;
    this.decidedGroupCount = decidedGroupCount;
    heapBytes = log.estimateHeapBytes() + (long) BYTES_PER_ENTRY * stamps.length;
  }

  public static RowPatches of(PatchLog log, WriteStamp[] stamps) {
    return NONE.extendTo(log, stamps);
  }

  /** Extends the patches that created it. */
  public final class Appender {
    private final PatchLog extended;
    private final WriteStamp[] extendedStamps;

    private Appender(int maxCount) {
      extended = log.copyForAppend(maxCount);
      int count = log.getEntryCount();
      extendedStamps =
          count + maxCount <= stamps.length
              ? stamps
              : Arrays.copyOf(stamps, count + maxCount + count / 2);
    }

    /**
     * {@code rows} has the stored columns and then the row ids. {@code columnMask} has a bit for
     * each changed column.
     */
    void addPatch(int position, WriteStamp stamp, Batch rows, int row, long columnMask) {
      extendedStamps[extended.getEntryCount()] = stamp;
      extended.addEntry(position);
      extended.setValue(
          Segment.ROW_ID_ORDINAL, rows.getVector(rows.getColumnCount() - 1).flatten(), row);
      for (long bits = columnMask; bits != 0; bits &= bits - 1) {
        int ordinal = Long.numberOfTrailingZeros(bits);
        extended.setValue(ordinal, rows.getVector(ordinal).flatten(), row);
      }
    }

    void copyPatch(int position, RowPatches source, int entry) {
      extendedStamps[extended.getEntryCount()] = source.stamps[entry];
      extended.copyEntry(position, source.log, entry);
    }

    RowPatches finishPatches() {
      return extendTo(extended, extendedStamps);
    }
  }

  Appender startAppend(int maxCount) {
    return new Appender(maxCount);
  }

  private RowPatches extendTo(PatchLog extended, WriteStamp[] extendedStamps) {
    int groupCount = extended.getEntryCount() / GROUP_SIZE;
    long[] versions = Longs.ensureCapacity(groupVersions, groupCount, groupCount / 2);
    int group = decidedGroupCount;
    long version = group == 0 ? 0 : versions[group - 1];
    for (int entry = group * GROUP_SIZE;
        group < groupCount && !extendedStamps[entry].isPending();
        entry++) {
      version = Math.max(version, extendedStamps[entry].getVersion());
      if (extendedStamps[entry].isAborted()) {
        extended.clearEntry(entry);
      }
      if (entry % GROUP_SIZE == GROUP_SIZE - 1) {
        versions[group++] = version;
      }
    }
    return extended.getEntryCount() == 0
        ? NONE
        : new RowPatches(extended, extendedStamps, versions, group);
  }

  public PatchLog getLog() {
    return log;
  }

  public int getCount() {
    return log.getEntryCount();
  }

  @SuppressWarnings(
      "ReferenceEquality") // No other instance is empty, and a scan need not load this one.
  public boolean isEmpty() {
    return this == NONE;
  }

  public WriteStamp getStamp(int entry) {
    return stamps[entry];
  }

  private long getRowId(int entry) {
    return requireNonNull(log.findColumn(Segment.ROW_ID_ORDINAL)).getCode(entry);
  }

  /** Returns the last version of the stored {@code row} whose id does not follow {@code rowId}. */
  RowLocations.Match findVersion(RowLocations.Match row, long rowId) {
    // The entries that insert and delete the version.
    int[] entries = {-1, -1};
    log.forEachEntry(
        row.position(),
        row.position() + 1,
        (_, entry) -> {
          if (entries[1] < 0 && !stamps[entry].isAborted()) {
            entries[RowIds.getGeneration(getRowId(entry)) <= RowIds.getGeneration(rowId) ? 0 : 1] =
                entry;
          }
        });
    return new RowLocations.Match(
        row.stored(),
        row.position(),
        entries[0] < 0 ? row.rowId() : getRowId(entries[0]),
        entries[0] < 0 ? row.insert() : stamps[entries[0]],
        entries[1] < 0 ? row.delete() : stamps[entries[1]]);
  }

  /** Returns when the last patch was added. */
  public long getCreationNanos() {
    return creationNanos;
  }

  public long estimateHeapBytes() {
    return heapBytes;
  }

  /**
   * Returns a number of leading patches that are all committed through {@code version}, or
   * {@linkplain #isCleared cleared}.
   */
  public int countLeadingPatches(long version) {
    int low = 0;
    for (int high = decidedGroupCount; low < high; ) {
      // Most readers see all groups.
      int middle = high == decidedGroupCount ? high - 1 : (low + high) >>> 1;
      if (groupVersions[middle] <= version) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * GROUP_SIZE;
  }

  /** Returns whether an aborted patch has lost its values. */
  public boolean isCleared(int entry) {
    return !requireNonNull(log.findColumn(Segment.ROW_ID_ORDINAL)).hasValue(entry);
  }

  /**
   * Returns the patches whose stamps pass {@code filter}, which must have no lower bound, and some
   * aborted ones that have no values.
   */
  public PatchSelection selectPatches(DeleteFilter filter) {
    int prefixLength = countLeadingPatches(filter.throughVersion());
    BitSet later = new BitSet(0);
    for (int start = prefixLength, end; start < getCount(); start = end) {
      end = start + 1;
      while (end < getCount() && stamps[end].equals(stamps[start])) {
        end++;
      }
      if (filter.test(stamps[start])) {
        if (start == prefixLength) {
          prefixLength = end;
        } else {
          later.set(start - prefixLength, end - prefixLength);
        }
      }
    }
    return new PatchSelection(prefixLength, later);
  }

  /** Visits the stamp and the position of each patch that is not aborted. */
  public void forEachPatch(ObjIntConsumer<WriteStamp> visitor) {
    for (int entry = 0; entry < getCount(); entry++) {
      if (!stamps[entry].isAborted()) {
        visitor.accept(stamps[entry], log.getPosition(entry));
      }
    }
  }

  /**
   * Returns the row versions that a scan of changes returns because of patches: those that they
   * have deleted, or inserted.
   */
  List<Versions> listChangedVersions(Visibility visibility) {
    List<Versions> rounds = new ArrayList<>();
    for (int entry = 0; visibility.selectsChanges() && entry < getCount(); entry++) {
      int position = log.getPosition(entry);
      if (visibility.selectsDeletedRows() && visibility.seesDelete().test(stamps[entry])) {
        int round =
            (int)
                rounds.stream().filter(versions -> versions.positions().contains(position)).count();
        if (round == rounds.size()) {
          rounds.add(
              new Versions(
                  new PatchSelection(0, new BitSet()), new RoaringBitmap(), stamps[entry]));
        }
        rounds.get(round).positions().add(position);
        int end = entry;
        log.forEachEntry(
            position,
            position + 1,
            (_, other) ->
                rounds
                    .get(round)
                    .selection()
                    .laterEntries()
                    .set(other, other < end && !stamps[other].isAborted()));
      } else if (!visibility.selectsDeletedRows() && visibility.seesInsert().test(stamps[entry])) {
        if (rounds.isEmpty()) {
          rounds.add(
              new Versions(
                  selectPatches(visibility.seesPatch()), new RoaringBitmap(), stamps[entry]));
        }
        rounds.getFirst().positions().add(position);
      }
    }
    return rounds;
  }
}

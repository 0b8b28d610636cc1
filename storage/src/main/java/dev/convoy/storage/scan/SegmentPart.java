package dev.convoy.storage.scan;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.PatchOverlay;
import dev.convoy.storage.segment.PatchSelection;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.Visibility;
import dev.convoy.storage.table.WriteStamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One segment of a scan. */
final class SegmentPart implements SplittableScan.Part {
  private final StoredSegment stored;
  private final ScanFilter filter;
  private final Visibility visibility;
  private SplittableScan.@Nullable PartKey key;

  SegmentPart(StoredSegment stored, ScanFilter filter, Visibility visibility) {
    this.stored = stored;
    this.filter = filter;
    this.visibility = visibility;
  }

  @Override
  public SplittableScan.PartKey getKey() {
    key = key == null ? createKey() : key;
    return key;
  }

  private SplittableScan.PartKey createKey() {
    Segment segment = stored.segment();
    int[] storedOrdinals = filter.getStoredOrdinals();
    Map<Integer, ValueSet> valueSets = new HashMap<>();
    filter
        .getValueSets()
        .forEach(
            (columnIndex, values) -> {
              ColumnHeader column = segment.getColumn(storedOrdinals[columnIndex]);
              // The range of a patched column may grow with every patch.
              ValueSet present =
                  segment.isPatched(storedOrdinals[columnIndex])
                      ? ValueSet.EMPTY.complement()
                      : ValueSet.ofRange(column.minimum(), column.maximum())
                          .union(column.hasNulls() ? ValueSet.NULL : ValueSet.EMPTY);
              ValueSet selected = values.intersect(present);
              if (!selected.equals(present)) {
                valueSets.merge(storedOrdinals[columnIndex], selected, ValueSet::intersect);
              }
            });
    List<Expression> residuals =
        filter.getResiduals().stream()
            .filter(residual -> !residual.holdsFor(segment))
            .map(
                residual ->
                    Expressions.rewrite(
                        residual.getPredicate(),
                        node ->
                            node instanceof Column column
                                ? new Column(
                                    storedOrdinals[filter.getColumnIndex(column)],
                                    column.name(),
                                    column.type())
                                : node))
            .toList();

    PatchOverlay overlay = segment.findOverlay();
    return new SplittableScan.PartKey(
        segment.getInstanceId(),
        hasLaterRows() ? visibility.version() : WriteStamp.PENDING,
        VisibleDeletes.collectPositions(stored, visibility.seesDelete()),
        overlay == null ? PatchSelection.NONE : overlay.selection(),
        valueSets,
        residuals);
  }

  @Override
  public int getStoredRowCount() {
    return stored.segment().getRowCount();
  }

  @Override
  public long getSegmentId() {
    return stored.id();
  }

  @Override
  public String getSegmentChecksum() {
    return stored.checksum();
  }

  @Override
  public boolean hasChanges() {
    return !stored.marks().isEmpty() || stored.segment().findOverlay() != null;
  }

  @Override
  public SplittableScan.@Nullable Difference findDifference(SplittableScan.PartKey earlier) {
    PatchOverlay overlay = stored.segment().findOverlay();
    if (earlier.version() != getKey().version()
        || earlier.patches().getEnd() > (overlay == null ? 0 : overlay.log().getEntryCount())) {
      return null;
    }
    PositionSet before = earlier.deletedPositions();
    PositionSet after = getKey().deletedPositions();
    if (overlay == null) {
      return new SplittableScan.Difference(this, after.subtract(before), before.subtract(after));
    }
    PositionSet.Builder removed = new PositionSet.Builder(after.subtract(before));
    PositionSet.Builder added = new PositionSet.Builder(before.subtract(after));
    overlay.forEachChangedPosition(
        earlier.patches(),
        filter.getStoredOrdinals(),
        position -> {
          if (!before.contains(position) && !after.contains(position)) {
            removed.addPosition(position);
            added.addPosition(position);
          }
        });
    StoredSegment earlierView =
        stored.withView(stored.segment().withPatches(overlay.log(), earlier::patches));
    return new SplittableScan.Difference(
        new SegmentPart(earlierView, filter, visibility), removed.buildSet(), added.buildSet());
  }

  @Override
  public boolean hasLaterRows() {
    return stored.segment().getColumn(Segment.VERSION_ORDINAL).maximum() > visibility.version();
  }

  @Override
  public boolean isTransient() {
    return stored.stamp().getVersion() == WriteStamp.MERGED.getVersion()
        && getStoredRowCount() < StoredSegment.SMALL_ROW_COUNT;
  }

  StoredSegment getStored() {
    return stored;
  }
}

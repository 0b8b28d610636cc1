package dev.convoy.storage.scan;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.storage.segment.ColumnHeader;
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
              ValueSet present =
                  ValueSet.ofRange(column.minimum(), column.maximum())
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

    return new SplittableScan.PartKey(
        segment.getInstanceId(),
        hasLaterRows() ? visibility.version() : WriteStamp.PENDING,
        VisibleDeletes.collectPositions(stored, visibility.seesDelete()),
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
  public boolean hasDeleteMarks() {
    return !stored.marks().isEmpty();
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

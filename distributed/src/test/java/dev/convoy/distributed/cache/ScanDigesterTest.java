package dev.convoy.distributed.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Scan;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.ScanTask;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ScanDigesterTest {
  private final NodeCache cache = new NodeCache(64 << 20);

  @Test
  void distinguishesAddedColumnsThatShareStoredOrdinal() {
    Digest rolledBack = digestAddedColumn(5);
    assertThat(digestAddedColumn(7)).isNotEqualTo(rolledBack);
    assertThat(digestAddedColumn(5)).isEqualTo(rolledBack);
  }

  /** Returns the digest of one segment's values of a column that was added after it was written. */
  private @Nullable Digest digestAddedColumn(long initialValue) {
    TableDescriptor table =
        new TableDescriptor(
            1,
            "public",
            "parcels",
            List.of(
                new ColumnDescriptor("id", SqlType.BIGINT, false, null),
                new ColumnDescriptor("fee", SqlType.BIGINT, true, null)),
            TableDistribution.SHARDED,
            0,
            List.of(0),
            List.of(),
            new ColumnHistory(
                List.of(SqlType.BIGINT, SqlType.BIGINT), List.of(initialValue), List.of(0, 1)));
    Batch rows = new Batch(1, FlatVector.of(SqlType.BIGINT, List.of(initialValue)));
    return new ScanDigester(new Digest(1, 2), EvaluationContext.DEFAULT, cache)
        .digestScan(
            new Scan(table, List.of(new Column(1, "fee", SqlType.BIGINT)), List.of(1)),
            (_, _) -> new TransientSegment(rows),
            () -> {})
        .digest();
  }

  /** A scan that is its own only part. */
  private record TransientSegment(Batch rows) implements SplittableScan, SplittableScan.Part {
    @Override
    public PartKey getKey() {
      return new PartKey(1, Long.MAX_VALUE, PositionSet.EMPTY, Map.of(), List.of());
    }

    @Override
    public long getSegmentId() {
      return 1;
    }

    @Override
    public String getSegmentChecksum() {
      return "checksum";
    }

    @Override
    public int getStoredRowCount() {
      return rows.getRowCount();
    }

    @Override
    public boolean hasDeleteMarks() {
      return false;
    }

    @Override
    public boolean hasLaterRows() {
      return false;
    }

    @Override
    public boolean isTransient() {
      return true;
    }

    @Override
    public List<Part> detachParts(int minRowCount) {
      return List.of(this);
    }

    @Override
    public BatchSource openParts(List<Part> parts, boolean appliesKeyFilters) {
      return BatchSource.of(List.of(rows));
    }

    @Override
    public @Nullable Batch readBatch() {
      return null;
    }

    @Override
    public void close() {}

    @Override
    public SplittableScan openShare(
        ScanRequest request, ScanTask task, int shareIndex, int shareCount) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean searchesJoinKeys() {
      return false;
    }

    @Override
    public void reverseSegments() {}

    @Override
    public BatchSource openPositions(Map<Part, PositionSet> positions) {
      throw new UnsupportedOperationException();
    }

    @Override
    public double estimateRowsPerRun(List<Statistic> statistics) {
      return 1;
    }
  }
}

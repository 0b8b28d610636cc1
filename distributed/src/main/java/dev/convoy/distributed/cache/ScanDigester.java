package dev.convoy.distributed.cache;

import com.google.common.cache.Cache;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.node.Scan;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.ScanTask;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes a digest of the rows that a scan returns from one shard, without reading most of them.
 * Equal digests of one scan mean equal rows, on any replica and at any snapshot.
 *
 * <p>A lasting segment counts by its identity, minus its deleted rows. Recent rows and the small
 * segments that they are compacted into count by their values. The digest therefore survives those
 * compactions, writes outside the filter, and updates of columns that the scan does not return,
 * whose delete and insert cancel out.
 */
final class ScanDigester {
  private static final int ENTRY_BYTES = 512;

  private final Digest seed;
  private final EvaluationContext context;
  private final Cache<SegmentKey, SegmentDigest> segmentDigests;
  private final RowDigester rowDigester;

  /**
   * {@code rows} identifies the rows as far as they are the same at every snapshot. {@code history}
   * is needed because a rolled-back column leaves its stored ordinal to the next one.
   */
  record SegmentKey(
      Digest seed,
      @Nullable ColumnHistory history,
      List<Integer> storedOrdinals,
      String timeZone,
      SplittableScan.PartKey rows) {}

  /** The digest that was last computed for a segment, and the exact rows that it stands for. */
  record SegmentDigest(SplittableScan.PartKey rows, Digest digest) {
    long estimateBytes() {
      return ENTRY_BYTES + rows.estimateBytes();
    }
  }

  /** {@code rowCount} is the number of stored rows in the segments of a scan, and at least 1. */
  record ScanDigest(Digest digest, long rowCount) {}

  ScanDigester(Digest seed, EvaluationContext context, NodeCache cache) {
    this.seed = seed;
    this.context = context;
    segmentDigests = cache.getSegmentDigests();
    rowDigester = new RowDigester(seed);
  }

  /**
   * Ignores the runtime filters of {@code scan}. Returns null if the scan includes uncommitted
   * rows.
   */
  @Nullable ScanDigest digestScan(Scan scan, TableReader reader, ScanTask task) {
    ScanRequest request = ScanRequest.create(scan, List.of(), context);
    try (BatchSource rows = reader.scan(request, task)) {
      if (!(rows instanceof SplittableScan splittable)) {
        return null;
      }
      Digest sum = Digest.EMPTY;
      long rowCount = 1;
      for (SplittableScan.Part part : splittable.detachParts(0)) {
        sum = sum.add(digestPart(part, splittable, scan));
        rowCount += part.getStoredRowCount();
      }
      return new ScanDigest(sum.add(rowDigester.digestRows(rows)), rowCount);
    }
  }

  private Digest digestPart(SplittableScan.Part part, SplittableScan shardScan, Scan scan) {
    boolean countsByValues = part.isTransient() || part.hasLaterRows();
    if (!countsByValues && !part.hasDeleteMarks()) {
      return digestIdentity(part);
    }
    SplittableScan.PartKey rows = part.getKey();
    SegmentKey key =
        new SegmentKey(
            seed,
            scan.table().history(),
            scan.ordinals().stream()
                .limit(scan.outputCount())
                .map(scan.table()::getStoredOrdinal)
                .toList(),
            context.timeZone(),
            rows.removeVisibility());
    SegmentDigest cached = segmentDigests.getIfPresent(key);
    if (cached != null && cached.rows().equals(rows)) {
      return cached.digest();
    }
    SegmentDigest base =
        cached != null && cached.rows().version() == rows.version()
            ? cached
            : countsByValues ? null : new SegmentDigest(key.rows(), digestIdentity(part));
    Digest digest;
    if (base == null) {
      digest = rowDigester.digestRows(shardScan.openParts(List.of(part), false));
    } else {
      PositionSet before = base.rows().deletedPositions();
      PositionSet after = rows.deletedPositions();
      digest =
          base.digest()
              .add(digestPositions(shardScan, part, before.subtract(after)))
              .subtract(digestPositions(shardScan, part, after.subtract(before)));
    }
    segmentDigests.put(key, new SegmentDigest(rows, digest));
    return digest;
  }

  private Digest digestPositions(
      SplittableScan shardScan, SplittableScan.Part part, PositionSet positions) {
    return positions.isEmpty()
        ? Digest.EMPTY
        : rowDigester.digestRows(shardScan.openPositions(Map.of(part, positions)));
  }

  private Digest digestIdentity(SplittableScan.Part part) {
    // The complement keeps segments apart from rows, which start from the seed itself.
    return new Digest(~seed.high(), ~seed.low())
        .append(part.getSegmentId())
        .append(part.getSegmentChecksum().hashCode());
  }
}

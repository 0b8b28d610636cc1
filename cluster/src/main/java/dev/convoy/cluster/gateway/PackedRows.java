package dev.convoy.cluster.gateway;

import dev.convoy.storage.segment.SegmentWriter;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import java.util.ArrayList;
import java.util.List;

/**
 * Buffered rows, of which all but the latest are bit-packed. They take less than half the memory of
 * vectors, so a load writes segments that are large enough to need no compaction. Not thread-safe.
 */
final class PackedRows {
  /** The vectors of all shards' latest rows should stay in the processor's cache. */
  private static final int CHUNK_ROW_COUNT = 512;

  private final List<SqlType> types;
  private final BatchBuilder latestRows;
  private final List<byte[]> chunks = new ArrayList<>();
  private int packedRowCount;
  private long packedBytes;
  private long unpackedBytes;

  PackedRows(List<SqlType> types) {
    this.types = types;
    latestRows = new BatchBuilder(types);
  }

  int getRowCount() {
    return packedRowCount + latestRows.getRowCount();
  }

  long getRetainedBytes() {
    return packedBytes + latestRows.getRetainedBytes();
  }

  /** Returns about how many bytes the packed rows take as vectors. */
  long getUnpackedBytes() {
    return unpackedBytes;
  }

  void appendSelected(Batch batch, int[] rows, int offset, int count) {
    for (int start = offset, end; start < offset + count; start = end) {
      end = Math.min(offset + count, start + CHUNK_ROW_COUNT - latestRows.getRowCount());
      latestRows.appendSelected(batch, rows, start, end - start);
      if (latestRows.getRowCount() == CHUNK_ROW_COUNT) {
        packLatestRows();
      }
    }
  }

  /** Returns all rows. No row may be appended afterwards. */
  Batch unpackRows() {
    if (chunks.isEmpty()) {
      return latestRows.toBatch();
    }
    BatchBuilder rows = new BatchBuilder(types);
    FlatVector[] vectors = types.stream().map(FlatVector::create).toArray(FlatVector[]::new);
    rows.reserveRows(getRowCount());
    for (byte[] chunk : chunks) {
      rows.appendAll(BatchCodec.readInto(new ByteReader(chunk), vectors));
    }
    rows.appendAll(latestRows.toBatch());
    return rows.toBatch();
  }

  private void packLatestRows() {
    Batch batch = latestRows.toBatch();
    ByteWriter output =
        chunks.isEmpty()
            ? new ByteWriter()
            : new ByteWriter(chunks.getLast().length + CHUNK_ROW_COUNT);
    BatchCodec.write(batch, output);
    chunks.add(output.toByteArray());
    packedRowCount += batch.getRowCount();
    packedBytes += output.getSize();
    unpackedBytes += SegmentWriter.estimateDecodedBytes(batch);
    latestRows.clear();
  }
}

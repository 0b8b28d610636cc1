package dev.convoy.cluster.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.shard.RowLockProtocol.Acquire;
import dev.convoy.cluster.shard.RowLockProtocol.Read;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.DeletedRange;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.RowChanges;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.storage.write.PendingWrites;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.KeyIndex;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one granted request in the leader's store. It needs no snapshot: the current
 * row of a locked key is the one that the resolved commits and {@code commits} leave. May block.
 */
final class LockedRowReader {
  private final ReplicaStore store;
  private final Acquire request;
  private final List<Outcome> commits;
  private final List<TableKeys> tables = new ArrayList<>();

  private record TableKeys(Read read, Batch keys, ScanRequest scan) {}

  /** An undecided {@code writer} has inserted or deleted the row of {@code key}. */
  record PendingRow(CommandResult.Blocked writer, long key) {}

  /** {@code commits} are the unresolved ones of which the leader knows. */
  LockedRowReader(ReplicaStore store, Acquire request, List<Outcome> commits) {
    this.store = store;
    this.request = request;
    this.commits = commits;
    for (Read read : request.reads()) {
      if (read.primaryKeys() != null) {
        TableDescriptor table = read.table();
        Batch keys = RowCodec.decodeBatch(read.primaryKeys(), table, table.primaryKey());
        tables.add(
            new TableKeys(
                read,
                keys,
                ScanRequest.createKeyLookup(table, Ints.asList(read.ordinals()), keys)));
      }
    }
  }

  /** Returns a locked key that an undecided transaction has written, or null. */
  @Nullable PendingRow findPendingRow() {
    Set<TransactionId> committed =
        commits.stream().map(Outcome::transaction).collect(Collectors.toSet());
    for (Read read : request.reads()) {
      PendingWrites writes =
          new PendingWrites(
              read.table(),
              writer -> !writer.equals(request.transaction()) && !committed.contains(writer));
      Batch keys =
          tables.stream()
              .filter(table -> table.read().equals(read))
              .map(TableKeys::keys)
              .findFirst()
              .orElse(null);
      PendingRow row = findPendingRow(writes, keys, true);
      if (row == null && keys != null) {
        row = findPendingRow(writes, keys, false);
      }
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  private @Nullable PendingRow findPendingRow(
      PendingWrites writes, @Nullable Batch primaryKeys, boolean selectsDeletes) {
    TableDescriptor table = writes.table();
    try (BatchSource rows = store.scanPendingRows(writes, primaryKeys, selectsDeletes)) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        long[] keys = table.primaryKey().isEmpty() ? null : RowKeys.hashKeys(table, batch);
        for (int row = 0; row < batch.getRowCount(); row++) {
          long rowId =
              (Long) requireNonNull(batch.getVector(batch.getColumnCount() - 1).getValue(row));
          long key = keys == null ? RowKeys.hashRowId(table, rowId) : keys[row];
          CommandResult.Blocked writer =
              Arrays.binarySearch(request.keys(), key) < 0
                  ? null
                  : store.findPendingWriter(writes, rowId, request.transaction()).orElse(null);
          if (writer != null) {
            return new PendingRow(writer, key);
          }
        }
      }
    }
    return null;
  }

  /** Returns whether a commit after the request's snapshot has inserted or updated a row. */
  boolean hasNewerRow() {
    for (TableKeys table : tables) {
      RowChanges changes =
          new RowChanges.AddedSince(requireNonNull(request.token()).resolution().version());
      try (BatchSource rows =
          scanRows(new ReadSnapshot(WriteStamp.PENDING, commits, null, 0, 0, changes), table)) {
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          if (selectRequestedRows(table, batch).length > 0) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns an encoded batch for each read with keys, or null if they exceed the size limit. */
  @Nullable List<byte[]> readRows() {
    List<byte[]> batches = new ArrayList<>();
    long byteCount = 0;
    for (TableKeys table : tables) {
      ReadToken token = requireNonNull(request.token());
      ReadSnapshot snapshot =
          new ReadSnapshot(
              WriteStamp.PENDING,
              commits,
              token.transaction(),
              token.statementNumber(),
              token.writeFingerprint());
      BatchBuilder found =
          new BatchBuilder(RowCodec.listTypes(table.read().table(), table.scan().ordinals()));
      try (BatchSource rows = scanRows(snapshot, table)) {
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          int[] selected = selectRequestedRows(table, batch);
          for (int row : selected) {
            byteCount += BatchSizes.measureRows(batch, row, row + 1);
          }
          if (byteCount > request.maxReplyBytes()) {
            return null;
          }
          found.appendSelected(batch, selected, 0, selected.length);
        }
      }
      batches.add(RowCodec.encodeBatch(found.toBatch()));
    }
    return batches;
  }

  /** Returns a locked key whose row in {@code table} is within {@code range}. */
  OptionalLong findKeyInRange(TableDescriptor table, DeletedRange range) {
    List<Integer> ordinals = new ArrayList<>(table.primaryKey());
    int rangeOrdinal =
        IntStream.range(0, table.columns().size())
            .filter(ordinal -> table.getStoredOrdinal(ordinal) == range.storedOrdinal())
            .findFirst()
            .orElseThrow();
    if (!ordinals.contains(rangeOrdinal)) {
      ordinals.add(rangeOrdinal);
    }
    ReadSnapshot snapshot = new ReadSnapshot(WriteStamp.PENDING, commits);
    for (TableKeys locked : tables) {
      if (locked.read().table().tableId() == table.tableId()) {
        ScanRequest scan = ScanRequest.createKeyLookup(table, ordinals, locked.keys());
        try (BatchSource rows =
            store.createReader(snapshot).scan(scan, new YieldingTask(() -> {}))) {
          for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            long[] keys = RowKeys.hashKeys(table, batch);
            LongVector values =
                (LongVector) batch.getVector(ordinals.indexOf(rangeOrdinal)).flatten();
            for (int row = 0; row < keys.length; row++) {
              if (!values.isNull(row)
                  && values.getValues()[row] >= range.minimum()
                  && values.getValues()[row] <= range.maximum()
                  && Arrays.binarySearch(request.keys(), keys[row]) >= 0) {
                return OptionalLong.of(keys[row]);
              }
            }
          }
        }
      }
    }
    return OptionalLong.empty();
  }

  private BatchSource scanRows(ReadSnapshot snapshot, TableKeys table) {
    return store.createReader(snapshot).scan(table.scan(), new YieldingTask(() -> {}));
  }

  /** The scan for a composite key also returns other combinations of its values. */
  private static int[] selectRequestedRows(TableKeys table, Batch rows) {
    IntStream all = IntStream.range(0, rows.getRowCount());
    if (table.keys().getColumnCount() == 1) {
      return all.toArray();
    }
    int[] matches = new KeyIndex(table.keys()).findMatches(rows);
    return all.filter(row -> matches[row] != KeyIndex.NOT_FOUND).toArray();
  }
}

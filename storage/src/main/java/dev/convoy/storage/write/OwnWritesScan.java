package dev.convoy.storage.write;

import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A scan that sees its own transaction's writes. If that transaction's gateway loses its lease, the
 * writes are aborted, perhaps during the scan, and later prepares make it pending again without
 * them. The scan must then fail rather than return a part.
 */
final class OwnWritesScan implements BatchSource {
  private final BatchSource scan;
  private final WriteStamp firstStamp;

  OwnWritesScan(BatchSource scan, WriteStamp firstStamp) {
    this.scan = scan;
    this.firstStamp = firstStamp;
  }

  /** Returns the stamp that an abort decides first. Raises 40001 unless all writes are pending. */
  static @Nullable WriteStamp findFirstStamp(
      ReadSnapshot snapshot, @Nullable TransactionState transaction) {
    WriteStamp firstStamp = null;
    long fingerprint = 0;
    for (Map.Entry<Integer, WriteStamp> write :
        (transaction == null ? Map.<Integer, WriteStamp>of() : transaction.stampsByWriteNumber)
            .entrySet()) {
      if (write.getValue().isPending()
          && write.getValue().getStatementNumber() < snapshot.statementNumber()) {
        firstStamp = firstStamp == null ? write.getValue() : firstStamp;
        fingerprint += ReadSnapshot.hashWriteNumber(write.getKey());
      }
    }
    if (fingerprint != snapshot.writeFingerprint()) {
      throw createAbortedError();
    }
    return firstStamp;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = scan.readBatch();
    if (firstStamp.isAborted()) {
      throw createAbortedError();
    }
    return batch;
  }

  @Override
  public void close() {
    scan.close();
  }

  private static SqlException createAbortedError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the transaction was aborted, because its node was out of contact with the cluster");
  }
}

package dev.convoy.cluster.gateway;

import com.google.common.collect.Sets;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.metadata.CommitRequest.TableChange;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks before a commit that each shard holds exactly the writes of the statements that were not
 * rolled back. See journal/decisions/transactions/commit_verification.md.
 */
final class CommitVerifier {
  private CommitVerifier() {}

  /**
   * Throws XX000 unless the shards have accepted, for each table and index, the row counts that the
   * statements have reported.
   *
   * @param expected the reported counts by table id, times the number of copies of the table
   * @param acceptedByShard the counts by table id, for each shard
   */
  static void verifyRowCounts(
      Map<Long, TableChange> expected, List<Map<Long, TableChange>> acceptedByShard) {
    Map<Long, TableChange> accepted = new HashMap<>();
    for (Map<Long, TableChange> changes : acceptedByShard) {
      changes.forEach((tableId, change) -> accepted.merge(tableId, change, TableChange::add));
    }
    for (long tableId : Sets.union(expected.keySet(), accepted.keySet())) {
      TableChange empty = new TableChange(tableId, 0, 0);
      TableChange reported = expected.getOrDefault(tableId, empty);
      TableChange stored = accepted.getOrDefault(tableId, empty);
      if (!reported.equals(stored)) {
        throw new SqlException(
            SqlState.INTERNAL_ERROR,
            "the transaction was aborted, because its statements inserted %d and deleted %d rows of table id %d, but its shards hold %d inserts and %d deletes"
                .formatted(
                    reported.insertedRowCount(),
                    reported.deletedRowCount(),
                    tableId,
                    stored.insertedRowCount(),
                    stored.deletedRowCount()));
      }
    }
  }

  /**
   * Throws 40001 unless each shard on which a write has failed or was rolled back holds the writes
   * of the gateway's fingerprint. The other shards have acknowledged all that was sent to them.
   */
  static void verifyFingerprints(Gateway gateway, Participants participants, long shardMapVersion) {
    Map<Integer, TableDescriptor> tablesByShard = participants.listShardsToVerify();
    if (tablesByShard.isEmpty()) {
      return;
    }
    MetadataReader.PinnedMetadata pinned = gateway.getMetadataReader().readPinned();
    try (var _ = pinned.pin()) {
      MetadataSnapshot metadata = pinned.metadata();
      metadata.shardMap().requireVersion(shardMapVersion);
      // A scan compares the fingerprint before it reads a row, and these read none.
      tablesByShard.entrySet().stream()
          .map(
              entry ->
                  new RemoteScan(
                      entry.getKey(),
                      participants.createReadToken(metadata, entry.getKey(), Integer.MAX_VALUE),
                      entry.getValue(),
                      List.of(TableDescriptor.ROW_ID_ORDINAL),
                      Constant.FALSE,
                      new long[] {0}))
          .map(gateway.getScans()::startScan)
          .toList()
          .forEach(scan -> scan.readRows(_ -> {}));
    }
  }
}

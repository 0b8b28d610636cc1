package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.function.Function;

/**
 * Tells a row that can never fit in the heap from a temporary shortage. The driver allocates a
 * whole row at once and does not report its size, so after an allocation has failed the source
 * measures it.
 */
record OversizedRows(Subscription.Source source) {
  private record RowSize(String tableName, long byteCount) {}

  /** Returns 54000 in place of a 53200 if a row of the query {@code rowsSql} is too big. */
  SqlException convertCopyFailure(
      SqlException failure,
      SourceConnection.SlotSnapshot snapshot,
      String tableName,
      String rowsSql) {
    return convertFailure(
        failure,
        false,
        connection -> {
          connection.importSnapshot(snapshot);
          // COPY escapes six control characters that the text of a record does not.
          return connection
              .queryScript(
                  """
      SELECT coalesce(max(2::int8 * octet_length(row_text) - octet_length(replace(replace(replace(replace(replace(replace(
        row_text, chr(8), ''), chr(9), ''), chr(10), ''), chr(11), ''), chr(12), ''), chr(13), ''))), 0)
      FROM (SELECT ROW(copied_rows.*)::text COLLATE "C" FROM (%s) copied_rows OFFSET 0) texts (row_text)
      """
                      .formatted(rowsSql))
              .stream()
              .map(size -> new RowSize(tableName, Long.parseLong(size)))
              .toList();
        });
  }

  /** Returns 54000 in place of a 53200 if a change of {@code transaction} is too big. */
  SqlException convertStreamFailure(SqlException failure, SourceMessage.Begin transaction) {
    // Another reader of the slot can terminate only a replication connection.
    return convertFailure(
        failure,
        true,
        connection -> {
          new ReplicationSlot(connection, source).terminateReader();
          // The OID of the table follows the first byte of a change.
          return connection.queryRows(
              """
              SELECT ('x' || encode(substr(data, 2, 4), 'hex'))::bit(32)::int8::regclass::text, octet_length(data)
              FROM pg_logical_slot_peek_binary_changes(?, ?::pg_lsn, NULL, 'proto_version', '1', 'publication_names', ?)
              WHERE xid = ?::text::xid ORDER BY 2 DESC LIMIT 1
              """,
              row -> new RowSize(row.getString(1), row.getLong(2)),
              source.slotName(),
              SubscriptionPosition.formatLsn(transaction.commitLsn() + 1),
              ChangeStream.formatPublicationNames(source),
              transaction.transactionId());
        });
  }

  private SqlException convertFailure(
      SqlException failure,
      boolean isReplication,
      Function<SourceConnection, List<RowSize>> sizeReader) {
    if (failure.getState() != SqlState.OUT_OF_MEMORY) {
      return failure;
    }
    try (SourceConnection connection = SourceConnection.open(source, isReplication)) {
      connection.removeNetworkTimeout();
      return sizeReader.apply(connection).stream()
          .filter(size -> size.byteCount() > ChangeStream.MAX_ROW_TEXT_BYTES)
          .map(size -> createFailure(size.tableName(), size.byteCount()))
          .findFirst()
          .orElse(failure);
    } catch (SqlException measurementFailure) {
      failure.addSuppressed(measurementFailure);
      return failure;
    }
  }

  static SqlException createFailure(String tableName, long byteCount) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "row is too big for table \"%s\": it has %d bytes of text, and this node decodes at most %d for a row"
            .formatted(tableName, byteCount, ChangeStream.MAX_ROW_TEXT_BYTES));
  }
}

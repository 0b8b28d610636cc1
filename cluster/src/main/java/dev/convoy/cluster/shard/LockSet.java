package dev.convoy.cluster.shard;

import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one prepare inserts, deletes or checks in a table.
 *
 * @param keys their {@link dev.convoy.cluster.lock.RowKeys}, ascending; null if they are unknown
 */
@Tag("LockSet")
public record LockSet(TransactionId transaction, long tableId, long @Nullable [] keys) {}

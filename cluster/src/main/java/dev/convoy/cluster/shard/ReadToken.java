package dev.convoy.cluster.shard;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * What a replica needs to read one snapshot.
 *
 * @param position covers every visible prepare, and the entry that resolved the base version
 * @param transaction the reader's transaction, if it has prepared writes on this shard
 * @param writeFingerprint identifies those writes; see {@link ReadSnapshot}
 */
public record ReadToken(
    LogPosition position,
    Resolution resolution,
    @Nullable TransactionId transaction,
    int statementNumber,
    long writeFingerprint) {}

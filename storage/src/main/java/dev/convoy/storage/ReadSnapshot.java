package dev.convoy.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a reader sees: the transactions committed through {@code version}, and the prepares of its
 * own {@code transaction} with a statement number below {@code statementNumber}.
 *
 * @param outcomes includes every commit on this shard above the replica's resolved version, through
 *     {@code version}
 */
public record ReadSnapshot(
    long version,
    List<Outcome> outcomes,
    @Nullable TransactionId transaction,
    int statementNumber) {}

package dev.convoy.storage;

import dev.convoy.types.Tag;

/** Identifies a transaction. {@code epoch} is unique in the cluster for each start of a gateway. */
@Tag("TransactionId")
public record TransactionId(long epoch, long sequence) {}

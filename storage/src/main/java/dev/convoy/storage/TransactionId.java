package dev.convoy.storage;

/** Identifies a transaction. {@code epoch} is unique in the cluster for each start of a gateway. */
public record TransactionId(long epoch, long sequence) {}

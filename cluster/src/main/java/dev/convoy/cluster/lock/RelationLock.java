package dev.convoy.cluster.lock;

/** A lock on a table or view. */
public record RelationLock(long relationId, LockMode mode) {}

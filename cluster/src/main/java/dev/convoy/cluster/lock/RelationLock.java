package dev.convoy.cluster.lock;

import dev.convoy.types.Tag;

/** A lock on a table or view. */
@Tag("RelationLock")
public record RelationLock(long relationId, LockMode mode) {}

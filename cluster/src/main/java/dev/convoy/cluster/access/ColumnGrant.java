package dev.convoy.cluster.access;

import dev.convoy.types.Tag;

/** A privilege on one column of a relation. Stored. */
@Tag("ColumnGrant")
public record ColumnGrant(String granteeName, int columnId, Privilege privilege) {}

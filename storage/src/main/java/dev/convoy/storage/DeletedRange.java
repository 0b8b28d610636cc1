package dev.convoy.storage;

import dev.convoy.types.Tag;

/**
 * Selects the rows to delete without their ids: those that {@code snapshotVersion} sees, and whose
 * LONG column has a value in the inclusive range. The table has had that column from its creation,
 * and the transaction has not written to it.
 */
@Tag("DeletedRange")
public record DeletedRange(int storedOrdinal, long minimum, long maximum, long snapshotVersion) {}

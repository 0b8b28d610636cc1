package dev.convoy.cluster;

import dev.convoy.types.vector.Batch;
import java.util.List;

/**
 * The current rows of locked keys.
 *
 * @param rowsByRead for each {@link KeyedRead}, the rows of those keys that exist, in no order
 * @param hasChanged whether a row may differ from that in the snapshot of the request
 */
public record LockedRows(List<List<Batch>> rowsByRead, boolean hasChanged) {}

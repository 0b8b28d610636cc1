package dev.convoy.cluster.schema;

import dev.convoy.types.Tag;
import java.util.List;
import java.util.Map;

/**
 * The OIDs of a table or view and of its indexes, where they do not derive from the relation id.
 *
 * @param primaryIndexOid applies only to a primary key on {@code keyColumnIds}
 * @param oidsByIndexName applies only to indexes without a nonce
 */
@Tag("FixedOids")
public record FixedOids(
    long relationOid,
    long primaryIndexOid,
    List<Integer> keyColumnIds,
    Map<String, Long> oidsByIndexName) {}

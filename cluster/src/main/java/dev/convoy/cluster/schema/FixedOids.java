package dev.convoy.cluster.schema;

import java.util.Map;

/**
 * The OIDs of a table or view and of its indexes, where they do not derive from the relation id.
 *
 * @param primaryIndexOid applies only if the relation has a primary key
 */
public record FixedOids(
    long relationOid, long primaryIndexOid, Map<String, Long> oidsByIndexName) {}

package dev.convoy.cluster.shard;

import dev.convoy.types.Tag;

/** The content of the opaque token of a query, which knows shard indexes but no group ids. */
@Tag("GroupReadToken")
public record GroupReadToken(int groupId, ReadToken token) {}

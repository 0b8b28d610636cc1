package dev.convoy.cluster.shard;

/** The content of the opaque token of a query, which knows shard indexes but no group ids. */
public record GroupReadToken(int groupId, ReadToken token) {}

package dev.convoy.server.system;

import org.jspecify.annotations.Nullable;

/**
 * The statements that create or configure one object. {@code schema} is null unless it is in one.
 */
record Definition(
    int creationOrder, String kind, @Nullable String schema, String name, String sql) {}

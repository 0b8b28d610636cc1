package dev.convoy.server.activity;

import dev.convoy.runtime.QueryResources;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of a node's sessions. The limit of {@code resources} applies to each of the totals
 * {@code namedBytes} and {@code pausedRowBytes}, so that the rows of cursors displace no savepoint.
 */
public record SessionMemoryPool(
    QueryResources resources, AtomicLong namedBytes, AtomicLong pausedRowBytes) {
  public SessionMemoryPool(QueryResources resources) {
    this(resources, new AtomicLong(), new AtomicLong());
  }
}

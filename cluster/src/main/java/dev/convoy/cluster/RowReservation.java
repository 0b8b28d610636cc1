package dev.convoy.cluster;

import dev.convoy.types.vector.Vector;

/**
 * Asks other transactions to wait before they change some rows of a table, so that a long statement
 * is not repeated without end. It is advisory: conflicts are still detected by the shards, and
 * nothing is lost if its node fails.
 */
public interface RowReservation extends AutoCloseable {
  /** Adds the rows that have one of {@code shardKeys}, and by chance a few others. */
  void addRows(Vector shardKeys);

  /** Makes the statements that start from now on wait, except those of {@code holder}. */
  void publish(Transaction holder);

  @Override
  void close();
}

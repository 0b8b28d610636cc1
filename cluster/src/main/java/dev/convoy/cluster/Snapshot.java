package dev.convoy.cluster;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;

/** One committed state of all shards. Its row versions are retained until it is closed. */
public interface Snapshot extends AutoCloseable {
  long getVersion();

  Catalog getCatalog();

  /** Changes whenever the schema or the statistics change: the key for cached plans. */
  long getCatalogVersion();

  long getClusterId();

  ClusterVersion getClusterVersion();

  ShardMap getShardMap();

  /**
   * Returns the ids of the nodes that hold {@code shardIndex}. Any of them may serve this snapshot.
   */
  List<Integer> getReplicaNodeIds(int shardIndex);

  /**
   * Returns what a replica of {@code shardIndex} needs to read this snapshot; an opaque message.
   */
  byte[] getReadToken(int shardIndex);

  /** Returns whether earlier statements of the transaction have deferred their index writes. */
  boolean lacksIndexWrites();

  /**
   * Prepares those writes, and makes later read tokens show them. Call it before
   * the statement writes, unless the statement scans only the rows that it changes.
   */
  void includeIndexWrites();

  /** Returns the version of the last commit that changed the rows of {@code tableId}. */
  long getTableVersion(long tableId);

  /** Returns the typed maps behind {@link #getCatalog}. */
  CatalogContents getContents();

  @Override
  void close();
}

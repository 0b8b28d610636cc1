package dev.convoy.cluster;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One committed state of all shards. Its row versions are retained until it is closed. */
public interface Snapshot extends AutoCloseable {
  long getVersion();

  Catalog getCatalog();

  /** Changes whenever the schema or the statistics change: the key for cached plans. */
  long getCatalogVersion();

  /**
   * Returns the tables in which two visible rows may have one primary key. Under REPEATABLE READ, a
   * transaction can insert a key that another has deleted since the snapshot, and then sees both.
   */
  Set<Long> getRepeatedKeyTableIds();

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

  /** Returns whether earlier statements of the transaction have changed rows. */
  boolean hasOwnWrites();

  /**
   * Flushes the {@linkplain Transaction#bufferWrites buffered writes} of the earlier statements.
   * Call it on the transaction's thread, before {@link #getReadToken}.
   */
  void awaitOwnWrites();

  /** Returns the version of the last commit that changed the rows of {@code tableId}. */
  long getTableVersion(long tableId);

  /** Returns the typed maps behind {@link #getCatalog}. */
  CatalogContents getContents();

  /**
   * Tells {@code listener} if this snapshot is {@linkplain Transaction#setProcessId ended} before
   * it is closed. It must not block, and should cancel the scans, which keep files.
   */
  void addEndListener(Consumer<SqlException> listener);

  @Override
  void close();

  /**
   * Starts to read the rows with the primary keys in {@code keysByShard}, by shard index, after
   * those of its own transaction's writes that may have changed them. A query can still read the
   * rows of a lookup that fails.
   */
  Map<Integer, CompletableFuture<Supplier<BatchSource>>> startLookups(
      TableDescriptor table, List<Integer> ordinals, Map<Integer, Batch> keysByShard);
}

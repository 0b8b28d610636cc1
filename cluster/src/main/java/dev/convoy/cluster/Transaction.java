package dev.convoy.cluster;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Atomic writes and schema changes. {@link #insertRows} and {@link #deleteRows} may be called from
 * several threads at once; no other method may run concurrently with them.
 *
 * <p>Writes are sent later, so a constraint violation (23505) or a conflict (40001) may be thrown
 * by any later call. After a failure only {@link #rollbackToSavepoint} and {@link #close} are
 * valid. An autocommit statement that fails with 40001 has stored nothing, and may be run again in
 * a new transaction.
 */
public interface Transaction extends AutoCloseable {

  /**
   * Starts a statement: returns a snapshot that includes the earlier writes and the earlier schema
   * changes, but not the writes that follow. The caller closes it.
   */
  Snapshot acquireSnapshot();

  /**
   * As {@link #acquireSnapshot}, for a write that can run again. Under READ COMMITTED a statement
   * after the first may get the last snapshot that this node knows, while the latest one is on its
   * way. {@link #lockRows} and the end of the statement's writes confirm it. Call {@link
   * #confirmSnapshot} before any other read or side effect, and before an error is reported.
   */
  Snapshot acquireTentativeSnapshot();

  /**
   * Advances a tentative snapshot to the version at which its statement has started. Throws 40001
   * if that has another schema or shard map. Does nothing for any other snapshot.
   */
  void confirmSnapshot();

  /**
   * Locks the keys of {@code reads}, also absent ones, and returns their current rows, with the
   * writes of the earlier statements. A key that the statement does not write is released when it
   * ends. If a row has changed since the statement's {@code snapshot}, this {@linkplain
   * #advanceSnapshot advances} it. Throws 54000, and keeps the locks, if the rows exceed 24 MiB.
   * Requires READ COMMITTED.
   *
   * @param neededReads is called before a long wait. It returns {@code reads} without the keys for
   *     which the statement need not wait. These are then neither locked nor read.
   */
  LockedRows lockRows(
      Snapshot snapshot, List<KeyedRead> reads, @Nullable Supplier<List<KeyedRead>> neededReads);

  /** {@code memory} covers the collected keys. */
  RowLockCollector collectRowLocks(TableDescriptor table, MemoryReservation memory);

  /** Returns whether all statements share one snapshot, which has been taken. */
  boolean isRepeatableRead();

  /** Inserts {@code rows}, which has the table's columns in order. NOT NULL is not checked here. */
  void insertRows(TableDescriptor table, Batch rows);

  /**
   * Deletes rows that the current snapshot returned. {@code keys} has the {@link RowAddress} of
   * each, for the indexes in the snapshot. Each row may be named once per statement.
   */
  void deleteRows(TableDescriptor table, Batch keys);

  /**
   * Deletes the rows that the statement sees and whose LONG column at {@code ordinal} has a stored
   * value in the inclusive range, and returns their count. The log gets no row ids. Does nothing
   * and returns no count if this transaction has written to the table, if the column was added
   * later, or if an index lacks it or is not ready.
   */
  OptionalLong tryDeleteRange(TableDescriptor table, int ordinal, long minimum, long maximum);

  /**
   * As {@link #deleteRows}, waits for an open transaction that has deleted one of the rows, and
   * conflicts with a committed one. It neither changes nor locks them.
   */
  void checkRows(TableDescriptor table, Batch keys);

  /**
   * Replaces the row at each of {@code addresses} by the corresponding one of {@code newRows},
   * which has the same primary key. If the row id is NULL, the new row is inserted.
   */
  void updateRows(TableDescriptor table, Batch addresses, Batch newRows);

  /**
   * Ends the current statement's writes, for a transaction in which more statements follow. Those
   * whose rows are locked stay in the <em>write buffer</em>, and the others are prepared. A failure
   * of a buffered write aborts the transaction, whatever its savepoints.
   */
  void bufferWrites();

  /**
   * Adds {@code upsert} to the write buffer, whose flush locks and reads its rows. The caller must
   * not change its input afterwards. Returns false, and does nothing, under REPEATABLE READ or a
   * lock timeout, if a key repeats, or if an index is uncommitted or could refuse a row.
   */
  boolean tryDeferUpsert(DeferredUpsert upsert);

  /**
   * As {@link #flush}, if an upsert is deferred. A flush during a statement advances its snapshot,
   * and throws 40001 if the schema has changed, so call this before one that cannot run again.
   */
  void flushDeferredUpserts();

  /**
   * Stores small writes as segments before they would exceed a shard's limit, which raises 54000.
   * For a caller that cannot commit more often.
   */
  void enableSmallSegments();

  /** No other method takes a table lock: the caller locks what it writes or redefines. */
  TableLocks getLocks();

  /**
   * Declares that the current statement, as LOCK TABLE, does not fix the transaction's snapshot.
   */
  void discardUnusedSnapshot();

  /** Returns false, and changes nothing, if a statement has used a snapshot. */
  boolean trySetIsolationLevel(IsolationLevel level);

  /**
   * Records that the current statement has read the definition of a table, and perhaps its rows.
   */
  void recordRead(long relationId, boolean includesRows);

  /**
   * Records that the current statement drops, truncates or renames a table that it has locked, or
   * one of its columns. Throws 40001 if another transaction has changed what this one has
   * {@linkplain #recordRead read} of it.
   */
  void recordRemoval(long relationId);

  /** Waits until all writes are prepared. Not needed before {@link #commit}. */
  void flush();

  /**
   * Makes the writes that are not yet prepared, such as one that waits for a lock, fail with {@code
   * reason}. May be called from any thread at any time, and does not affect a commit that has been
   * sent.
   */
  void cancelWrites(SqlException reason);

  /** Returns {@code table} with its assigned id. Throws 42P07 if the name is in use. */
  TableDescriptor createTable(TableDescriptor table);

  /** Also drops the indexes of {@code table}. */
  void dropTable(TableDescriptor table);

  /**
   * As {@link #dropTable}, with the definition that the transaction's changes have left. The drop
   * of another table may have removed a default that called its sequence.
   */
  void dropTableById(long tableId);

  /**
   * Returns {@code table} with a new table id and no indexes, as the relation of {@code previous}.
   * The current statement copies the rows. The commit fails with 40001 if another transaction has
   * changed them since the statement's snapshot.
   *
   * @param droppedOrdinals the columns that the copy omits; the others come first in it, in order
   */
  TableDescriptor rewriteTable(
      TableDescriptor previous, TableDescriptor table, List<Integer> droppedOrdinals);

  /** Returns the empty table that replaces {@code table}, with the same indexes. */
  TableDescriptor truncateTable(TableDescriptor table);

  /** Replaces the descriptor with the same id. Only names and column defaults may differ. */
  void alterTable(TableDescriptor table);

  /**
   * Returns {@code index} with its assigned id. Throws 42P07 if the name is in use. Unless this
   * transaction has just created {@code table}, the index is built after the commit: see {@link
   * Cluster#awaitIndex}.
   */
  IndexDescriptor createIndex(TableDescriptor table, IndexDescriptor index);

  void dropIndex(IndexDescriptor index);

  /**
   * Creates the object without rows that {@code factory} returns for a new relation id, and returns
   * the id. Throws 42P07 if the name is in use.
   */
  long createObject(LongFunction<RelationDescriptor> factory);

  /** Adds a step that needs no id, and no other step. */
  void changeSchema(SchemaChange change);

  /** A null {@code value} removes the entry. Implies {@link #requireUnchangedEntry}. */
  default <K extends Comparable<K>, V> void putEntry(
      CatalogMap<K, V> map, K key, @Nullable V value) {
    requireUnchangedEntry(map, key);
    changeSchema(new SchemaChange.Put(map.createEntry(key, value)));
  }

  /**
   * Makes the commit fail with 40001 unless {@code key} still has the value that it has in {@link
   * #readLatestSchema}.
   */
  <K extends Comparable<K>> void requireUnchangedEntry(CatalogMap<K, ?> map, K key);

  /** Checks {@code precondition} on {@link #readLatestSchema}, and again at the commit. */
  void addPrecondition(SchemaChange.Precondition precondition);

  /**
   * Returns the schema with this transaction's changes. At every isolation level, it has the
   * commits that precede the current statement, and the same ones throughout that statement.
   */
  CatalogContents readLatestSchema();

  /** A state to which its transaction can return, until that rolls back to an earlier one. */
  interface Savepoint {
    /** Returns the heap that this object retains. */
    long estimateBytes();

    /** Returns whether the transaction has locked a row or a table in this state. */
    boolean holdsLocks();
  }

  /**
   * Ends the current statement. The transaction does not retain the result, which needs no release.
   */
  Savepoint createSavepoint();

  /**
   * Makes each later wait for a table or a row fail with 55P03 after {@code timeout}. With zero,
   * the default, a wait has no limit.
   */
  void setLockTimeout(Duration timeout);

  /** Returns the time so far during which this transaction has waited for a row or a table. */
  long getLockWaitNanos();

  /**
   * Declares that the current statement can run again from {@code savepoint}. A deadlock that this
   * would end then fails no transaction, but that statement.
   */
  void setRestartPoint(Savepoint savepoint);

  /**
   * Moves the current statement's {@code snapshot}, which no query is reading, to the latest
   * version. It still hides the statement's own writes. Throws 40001 if the schema or the shard map
   * has changed.
   */
  void advanceSnapshot(Snapshot snapshot);

  /**
   * Starts or ends the writes of statements that run out of order, which equal those in order only
   * if they meet no other transaction. Meanwhile a locked row throws 40001 like a changed one, and
   * each new snapshot has the version of the last.
   */
  void setReordering(boolean isReordering);

  /**
   * Until the current statement ends, a duplicate key is thrown only once its other prepares have
   * ended. One of them may wait for a transaction whose commit gives the statement other rows.
   */
  void deferDuplicates();

  /**
   * As {@link #deferDuplicates}, and the duplicate also waits for the open writers of the keys that
   * the statement inserts into the unique indexes of {@code table}.
   */
  void awaitUniqueKeysOnDuplicate(TableDescriptor table);

  /**
   * Discards everything after the savepoint, which stays valid. The table locks stay, and the row
   * locks until the next statement ends.
   */
  void rollbackToSavepoint(Savepoint savepoint);

  /** Waits until the writes of a statement that will not run again are buffered or prepared. */
  void finishStatement();

  /**
   * Releases the later locks on tables and rows. What was done under them must not be committed.
   */
  void releaseLocksAfter(Savepoint savepoint);

  /** As {@link #releaseLocksAfter}, for rows alone. */
  void releaseRowLocksAfter(Savepoint savepoint);

  /**
   * Returns the commit version, or nothing if the transaction changed nothing. Throws 08007 if the
   * outcome is unknown; after any other failure nothing is stored.
   */
  OptionalLong commit();

  /**
   * Names the session of this transaction. Its snapshots may then be ended with 72000, once they
   * fill the disk or the heap of a node.
   */
  void setProcessId(int processId);

  /** Lets this transaction grow the catalog past its usual limit, as an older backup may need. */
  void raiseCatalogLimit();

  /** Aborts the transaction unless it has committed. */
  @Override
  void close();
}

/**
 * What a node does for its own clients: it reads snapshots, prepares writes on shards, and commits
 * them in the metadata log. Snapshot reads and commits are batched over all local sessions.
 *
 * <h2>The path of a write</h2>
 *
 * <ol>
 *   <li>{@code GatewayTransaction} implements a transaction, with one class for each of its jobs.
 *       {@code TransactionContext} numbers its statements and holds their snapshots.
 *   <li>{@code RowLocks} locks keys in the memory of their leaders, and returns the current rows.
 *   <li>{@code TransactionWrites} gives a statement one {@code IndexedTableWriter} for each table.
 *       That routes and encodes the table and index rows as {@code EncodedWrite}s.
 *   <li>A write whose rows are locked enters the {@code WriteBuffer}. Any other is sent before its
 *       statement ends, and a large one <em>streams</em>: it is sent while its statement runs.
 *   <li>A <em>deferred upsert</em> enters the buffer without locks. At the <em>flush</em>, {@code
 *       DeferredUpserts} takes it through steps 2 to 4.
 *   <li>{@code Participants} sends writes and records what each shard has accepted. {@code
 *       PrepareSender} packs the writes of a shard into one entry, which is opaque to all but that
 *       shard. {@code PrepareAttempts} repeats a prepare that a lock has blocked.
 *   <li>{@code TransactionCommit} verifies the writes, and {@code Committer} logs the commit.
 * </ol>
 *
 * <h2>Invariants</h2>
 *
 * <ol>
 *   <li><b>The shards decide.</b> Applying a prepare repeats every check. A lock in a leader's
 *       memory only predicts the result, so its loss can abort a transaction, but not change a
 *       result.
 *   <li><b>One rule flushes the buffer:</b> before a statement reads or writes a row that the
 *       buffer may hold, when it is full, and at the commit. A statement that names its keys
 *       flushes only for a buffered key. The buffered writes thus have distinct keys, and commute.
 *   <li><b>A write keeps the number of its statement,</b> whichever statement flushes it. A
 *       rollback discards exactly the statements from its savepoint on, in the buffer and on the
 *       shards. Only the commit merges the writes of several statements.
 *   <li><b>A failed flush aborts the transaction,</b> whatever its savepoints, because a client has
 *       been told that those statements succeeded. A write that could fail by its own values, such
 *       as one to a unique index, is therefore never buffered.
 *   <li><b>Only the holder of a table row's lock writes its index rows.</b> So they add no
 *       conflict, and may be sent with the table row or after it.
 *   <li><b>A read names the writes that it must see.</b> Its token has the fingerprint of the
 *       accepted writes of the earlier statements, and no such write is in flight during the read.
 *   <li><b>A snapshot includes each row that its transaction has replaced.</b> A lock may return a
 *       later row, and the statement's snapshot then advances before it reads again. If it has read
 *       before, it runs again.
 *   <li><b>A statement has no effect before its snapshot is confirmed.</b> It may be bound and
 *       request its locks in a <em>tentative</em> one, and runs again if the schema has changed.
 *   <li><b>The commit verifies</b> that the shards have accepted the rows that the statements have
 *       reported. A deferred upsert reports its rows at its statement.
 * </ol>
 */
package dev.convoy.cluster.gateway;

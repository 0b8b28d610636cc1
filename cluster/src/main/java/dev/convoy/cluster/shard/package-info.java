/**
 * A shard replica as a Raft state machine, and the requests that it serves.
 *
 * <p>A shard learns which of its prepared transactions have committed from a {@link
 * dev.convoy.cluster.shard.Resolution}. Any node that has read the commit log may send one.
 *
 * <h2>Row locks</h2>
 *
 * <p>{@code RowLockService} gives each term of a leader one {@code ShardLocks}, which queues the
 * requests of {@link dev.convoy.cluster.shard.RowLockProtocol}.
 *
 * <ol>
 *   <li><b>Nothing depends on it.</b> Applying a prepare repeats every check. A lost lock can fail
 *       a transaction, but cannot change a result.
 *   <li><b>A grant includes its snapshot.</b> The leader first applies the position and takes the
 *       outcomes of the request's token, which a deposed leader cannot do for a later commit.
 *   <li><b>No rows are granted while an undecided prepare holds one.</b> Each such prepare either
 *       has its keys in the lock table, or is among the {@code UnlockedWrites}, for which a grant
 *       searches the store. So a lock may be dropped at any time after its prepare.
 *   <li><b>No prepare is proposed while another transaction has one of its keys.</b> With the last
 *       rule, a granted row stays current until its release.
 *   <li><b>A pending write is visible to a grant only if its commit is known,</b> and the leader
 *       has applied all prepares of that commit.
 *   <li><b>The gateway knows what a transaction holds.</b> A leader may keep more. It asks while
 *       anyone waits, so no message has to arrive.
 *   <li><b>Only real deadlocks last.</b> An incomplete request waits for another only if that has a
 *       lower rank, and a holder's requests take a rank below those of its waiters.
 * </ol>
 */
package dev.convoy.cluster.shard;

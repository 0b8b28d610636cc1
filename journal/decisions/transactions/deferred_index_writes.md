# Deferred index writes, and the rounds of a small transaction

This design is not in the product; [a later one](write_buffer.md) is. Its code is in commit 0f01ea8f and its two parents. Its only run of `FaultHistoryTest`, on an overloaded machine,
had one statement timeout whose cause is unknown, and no gain has been measured.

## Problem

An update looked its index rows up by a remote scan, always for a partial index and on two shards for a spread key. It then took a second round of replication for them.
Five updates and their commit waited for 11 rounds, and 435 such transactions a second saturated 24 cores.

## Decision

| Change | Effect, counted from the code |
|---|---|
| A row's address includes the columns of each partial index's predicate, which the gateway evaluates | No lookup, and no prepare for a row outside the index. An index of an older predicate version, or one being built, keeps the lookup. |
| `DeferredIndexWrites` keeps up to 256 kB of index rows until the commit, or a statement that scans more than its target | Five updates take 7 rounds. Each index shard gets one prepare for each index. A row that is updated repeatedly is written once, and a retried statement sends no index rows. |
| A commit deletes a row of a spread key on the shard of its time | No lookup. If the row is older than the spreading, the prepare conflicts; the commit rolls it back and looks the rows up, as that node's commits then do for 10 s. |

The deferred rows are sent under a statement number of their own, and kept afterwards. A rollback of that statement makes them unsent again, which covers savepoints, cancellations and failures with no new shard command.
No stored format changes. Inserts still send their index rows at once, in the round of the table rows.

## Options not taken

| Option | Reason |
|---|---|
| Send index prepares in the background of the next statement | Saves no entry, and changes a shard's write fingerprint under a running scan |
| A prepare that deletes a row if it is present | For a spread key, three replicas of its hash shard would search in vain for every row, and that shard would be a hot spot again |
| Hide indexes with deferred rows from the planner | The transaction would get a private catalog version, and miss the plan cache |

## Measurements

Neither change has been timed yet.

One run of `FaultHistoryTest` with both, on overloaded cores, failed: a `CREATE INDEX` reached its statement timeout of 20 s, in the last 3 s of which a gateway was paused. The cause is not known. Its 109 index comparisons found no difference.

One JFR profile of one node before the change (862 samples, form `transactions`, overloaded cores, so only indicative) has these shares of the Java samples:

| Part | Share |
|---|---|
| The session's write statement | 37% |
| Of all samples: running its query, plan cache and planning, binding and locking, flushing | 13%, 12%, 6%, 6% |
| Raft apply; of that, the search for row ids | 13%; 5% |
| `RecordCodec`, for all messages; encoding and sending shard entries | 12%; 2.4% |
| Serving index lookups | 3% |

The `TableDescriptor` in each prepare is therefore a few percent at most, and was left. An entry already stores a repeated one once.

## Roofline

2,000 transactions a second on 8 cores leave 4 ms for each. The estimates are 25 µs for a request and its reply, and 250 µs for a small entry on three replicas.
Six snapshots and five remote reads cost 0.3 ms. Five table entries, about 7 index entries on 12 shards and the commit cost 3.3 ms unless transactions share entries.
That leaves under 0.1 ms to execute a statement, so the goal needs both a key lookup without a distributed query, and fewer entries.

## Next

1. Run a single-row write by key from a template kept with its prepared statement: no binding, plan or exchange, and one lookup on a replica.
2. Keep the row id of an update that changes no column of an index, and skip that index. This needs the patches to single columns.
3. Pipeline the table's prepares, which leaves two rounds for any small transaction:
   - The leader checks a prepare against its applied state and an in-memory table of the row ids and keys of proposed entries. It proposes the entry, and replies at once with a provisional result, its term and the entry's index. A new leader does so only after it has applied its first entry.
   - The statement returns on the provisional result. Apply still runs the checks and alone decides, so replicas do not depend on the leader's memory, and the log format stays.
   - The commit waits for every final result, in the same round as the deferred index rows. After a leader change the gateway resends the same write number, as it does today.
   - If a final result differs from the provisional one, the whole transaction fails with 40001, even after a rollback to a later savepoint. An accepted delete proves that the row was unchanged, so each row count and `RETURNING` row of a committed transaction is true.
   - A later scan of that shard waits for the final result, unless it is a lookup of another key. That exception needs step 1, without which consecutive statements on a shard still wait.

   Locks that live only in the leader's memory would also merge a shard's prepares into one entry. But a leader change would abort every open writer, and reads would need the gateway's buffered rows. Five rows rarely share a shard, so the gain over pipelining is small.

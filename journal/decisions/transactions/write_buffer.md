# One write buffer for each transaction

It replaces [pipelined prepares](pipelined_prepares.md), [lazy entries](lazy_prepares.md) and the provisional replies of both, and builds on [the lock queue](lock_queue.md).
The manual describes [the buffer](../../../docs/protocol.md#the-write-buffer) and [deferred upserts](../../../docs/writes.md#deferred-upserts).

**Problem.** The freight `batch` transaction has five statements. Each sent its own prepares to each shard, and waited for them: 19 round trips in sequence.
Several mechanisms hid parts of that wait, each with its own failure path.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The timer sends writes while a lookup names the accepted ones | A state in which the timer sends nothing | A read token that hides statements: each replica would need that rule |
| A statement names a buffered key | Flush, then run it as usual | Reading from the buffer: a second implementation of visibility |
| When a small write locks its keys | At the end of its statement, also after a scan and in `REPEATABLE READ` | At the flush: the conflict reaches a later statement, and five updates took 28 round trips in place of 23 |
| The form of a deferred upsert | Data: input rows, and an action with expressions | A closure of the server: it cannot be sent to a router or combined |
| An upsert outside `BEGIN` | It is flushed within its statement | A flush at Sync: the wait could not be cancelled, and psycopg loses its connection after an error there |
| The snapshot of a keyed statement | It starts on the last known one, and the read of the current one overlaps its lock round | The same for a transaction's first statement: it missed the session's previous commit |

## Round trips and messages

The simulation's `CostMeter` counts them exactly. Messages are requests and one-way messages, without replies. With 6 nodes and 6 shards:

| Round trips / messages | Before | Lock queue | And the buffer | And deferred upserts | And overlapped snapshots |
|---|--:|--:|--:|--:|--:|
| `batch`, five statements | 19 / 117 | 22 / 129 | 14 / 69 | 12 / 57 | 10 / 57 |
| Five updates by key | 19 / 53 | 22 / 65 | 14 / 42 | no upsert | 10 / 42 |

An update by key went from 8 / 18 to 6 / 16, and an upsert that adds from 8 / 51 to 6 / 33. `MERGE` stays at 6 / 33, and five updates in `REPEATABLE READ` at 23 / 66.
With 12 nodes and 64 shards, `batch` went from 776 messages to 301, and its appends from 208 to 64.

**The target was 8 round trips, and it is missed.** Each statement must notice a schema change that has committed before it, which takes one read of the metadata.
The upserted rows are locked during 5 of the 10, and the deleted rows during up to 8.
A shared lock on the catalog would give 8 round trips, with 3 reads of the metadata in place of 5. As a timed lease it lets a clock decide an answer. As a logged lock it makes each schema change wait for all nodes.

## Throughput

Three nodes with 12 shards and the driver shared four cores of a loaded host. Each figure is one window of 18 s, in a closed loop of 16 connections, and the answers were not checked.
The CPU time excludes the compiler's threads. The gain includes that of the lock queue.

| Workload | Rows a second, before | After | CPU µs for each row, before | After |
|---|--:|--:|--:|--:|
| `batch` | 10,198 | 14,473 | 301 | 218 |
| `batch` without frequent keys, after a longer warm-up | 10,587 | 19,533 | 300 | 178 |
| `values` | 12,307 | 18,883 | 256 | 173 |
| `merge` | 12,710 | 12,747 | 256 | 274 |
| Five rows | 1,165 | 1,405 | 2,600 | 2,266 |
| Batches of 5,000 rows | 4,684 | 26,026 | 539 | 132 |
| `batch`, 10 ms delay, 3% frequent keys, 32 connections | 1,326 | 6,469 | 776 | 380 |
| `batch` without frequent keys, 64 shards | 4,937 | 6,671 | 610 | 478 |

A run of `batch` beside a test suite gave 10,728 rows a second at 249 µs, so the noise is large.
A second measurement used an idle machine, nodes of two cores and 1 ms of delay each way, with three runs and checksums. `batch` gained 2.0 times on 3 nodes, and 3.1 times on 12.
**Five-row transactions did not gain there**: their medians fell by 21% and 6%, with overlapping ranges and after only 8 s of warm-up. The cause is unknown.
`merge` has not gained. Its lock-and-read takes 28% of the CPU, since `MergeBinder` reads every stored column, also one that each clause assigns.
In `batch`, applying takes 20%, compaction 15%, binding 14%, the lock reads 7% and the commit's flush 5%.

## Wrong guesses

Each has a test now.

- A flush needs a newer snapshot only if a row was added or changed. After a concurrent delete, the statement saw that key twice.
- A flush may advance the snapshot of the running statement. One that had already read then mixed two snapshots. It now runs again.
- A flush changes nothing that belongs to the flushing statement. It can spread keys of an uncommitted index, and that statement's rollback discarded them but kept the rows. An upsert into such a table is not deferred.

## Open

- **Deferral changes the order of locks.** A loader with 8 or more rows locks them at its commit, after its checkpoint row. One with fewer rows locks them before it. The two can deadlock (40001), unlike in PostgreSQL.
  The options are to defer every upsert, which delays the locks of single rows too; to flush before later locking statements for a while after such a deadlock; and to retry an implicit transaction as a whole.
- The buffer's pin of the horizon has no session as its owner. It lasts for a second and the flush, or as long as a later statement waits for a lock.
- `Transaction` still has the modes for reordering, deferred duplicates and restart points.

# A queue for row locks on each shard's leader

**Problem.** A row was locked only by a logged prepare, and nothing ordered its waiters. All of them woke at a commit, took a snapshot, read the row and logged a prepare, and all but one lost.
One row gave 52 commits a second to one client and 17 to 150, with 40001. Overlapping batches collapsed beyond 64 connections, and a large `UPDATE` could fail for good. Four mechanisms worked around that:
[reservations](large_updates.md), [admission](batch_conflicts.md), [partial retries](partial_retries.md) and polling. This replaces all four.

**Design.** [The manual](../../../docs/locks.md#the-queue) describes the queue. These were the choices.

| Question | Chosen | Rejected |
|---|---|---|
| What names a lock | A hash of the primary key, which each row address now has | Row ids: an absent key has none, they change every 16 updates, and a grant would need a second step after its read |
| Which row a grant returns | The resolved commits plus those that the leader has been told of. A locked key needs no snapshot. | A new snapshot after each wait: one more round trip before the read, on the path from holder to holder |
| How a leader learns of a release | It asks the holder's gateway when someone waits | A message to each shard at each end: 48 more for a batch. Waiting for the resolution: 250 to 500 ms. |
| Pending prepares without locks | The store is searched only while the table has one | Always: a second lookup of each key. Entering all prepares in the table: a `COPY` has millions of keys, and a new leader knows none. |
| Deadlocks among batches | A request is atomic on its gateway, and yields to a lower rank until it is complete | Locking shard by shard: one round trip for each. Probes and restarts: tens of milliseconds for each cycle. |

## Convoys

A batch that waits for one key holds its other 499, and blocks others through them. A model of a closed loop gave the batches for each hold time, with hold times within 40% of 1 and instant messages (2,500 batches, one seed):

| Connections; probability that two batches conflict | Strict order | A waiter moves back for any newcomer, 4 times | It is passed only by a batch that can then run: 2 times | 8 times | Without limit |
|---|--:|--:|--:|--:|--:|
| 64; 1.4% | 31 | 44 | 44 | 45 | 45 |
| 256; 1.4% | 33 | 59 | 80 | 102 | 103 |
| 256; 3% | 16 | 22 | 30 | 61 | 66 |
| 64; 30% | 2.5 | 2.8 | 3.8 | 6.3 | 8.1 |

Strict order gains nothing from more connections. Giving way to a batch that is itself blocked wastes the limit. So a waiter asks the gateways of its blockers, and takes a lower rank only if all of them are waiting too.
The 99th percentile of the latency fell as well, from 13 hold times to 7 in the second row.

## What failed

- **Moving the youngest member of a cycle to the back.** I expected the deadlock probes to end every cycle that passes through an incomplete request. In 2 of 8 simulated seeds, the transaction that the others waited for was always the one that moved.
  Now a holder takes a rank below those of its waiters, which needs no probe. The simulated time of the six other seeds fell from 366 s to 196 s.
- **Dropping the lock of a checked row at its grant.** `ON CONFLICT DO NOTHING` got the key from a waiting batch, released it, and was refused again, without end. It now waits once for each such key.
- **Locking every key before evaluating.** Tests showed waits that PostgreSQL does not have: for a row that a condition of `UPDATE` or `MERGE` excludes, before the error of an invalid proposed row, and of writers behind a `DO NOTHING` that waits.
  A statement now reads its snapshot before a long wait, and drops the keys that it does not need.
- **A query limit of 0 refuses every reservation.** I copied that call from the local plans, and every retry locked its table. The same call had sent each write by key above 256 kB to the optimizer, which explains the slow batches of 5,000 rows.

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
- **Asking every blocker, and probing all of them.** With 64 batches that all overlap, a waiter has about 20 blockers on each shard. Those messages, and waiters that all overtook a request in the middle of its grant, left 1 commit a second, and 0.1 with 256 connections.
  A waiter now stops at its first firm blocker, as in PostgreSQL, and only a request that has seen one can be overtaken: 26 and 22 commits a second, against 30 for one connection.
- The simulation found four more waits without an end, which no test had: a grant that a pending prepare had withdrawn kept its other keys from a lower rank; a request yielded a key again and again that its transaction held twice; such a key hid a deadlock; and the time in a queue counted toward the search for the next leader.

## Results

`bench/measure_row_contention.py` on three nodes of one core and 2 GB, with fsync. They shared four cores with the driver, on a machine whose load average was 70 to 110, so single runs vary by up to a factor of two.
The build also had the write buffer. Every sum was checked. The figures are commits a second.

| Connections; rows; keys (12 shards, one run of 10 s) | 0.3.1 | With the queue | p99 before and after, s |
|---|--:|--:|--:|
| 1; 1; 1 | 161 | 171 | 0.01; 0.01 |
| 150; 1; 1 | 42 | 129 | 11.4; 1.7 |
| 8; 500; 2,000,000 | 89 | 94 | 0.29; 0.20 |
| 1; 500; 20,000 | 73 | 62 | 0.03; 0.03 |
| 64; 500; 20,000 | 27 | 52 | 10.9; 1.5 |
| 1; 10,000; 100,000 | 7.9 | 11.3 | 0.35; 0.12 |
| 16; 10,000; 100,000 | 2.9 | 10.0 | 17.0; 2.5 |

With a delay of 20 ms each way, conflicts and not CPU time set the rate. Two statements of 8 among 2,100 keys conflict with a probability of 3% (4 shards, two alternating runs of 14 s):

| Connections | 0.3.1 | The queue in strict order | With overtaking |
|---|--:|--:|--:|
| 64 | 17; 36 | 51; 54 | 67; 66 |
| 256 | 19; 7, with timeouts | 49; 59 | 93; 91 |

Overtaking gains less than in the model, and lengthens the hold time from 0.3 to 0.4 s. In a profile, the queue and the search for newer rows take about 5% of a node's CPU time, beside 22% for reading the rows.

An `UPDATE` of a third of 1.5 million rows took 2.3 s alone, and 5.9 and 2.3 s beside 100 updates a second; 0.3.1 took 2.1, 2.5 and 2.3 s. Writers of other rows waited for at most 0.7 s, against 1.7 s.

## What remains

- One connection with 500 rows was 15% slower in its one run. On three nodes it used to read its own replicas, and now asks the leaders.
- Writers that all overlap reach 75 to 105% of one writer's rate. Each holder needs a read of the metadata, so that its entries carry the outcome of the last, and then its two rounds of replication. Only combining can do better.
- A large `UPDATE` with a conflict runs its query three times.
- A transaction that waits while it holds the locks of earlier statements cannot be overtaken. In one freight run on 12 nodes of two cores, with 120 connections and nearly all CPU time in use, a batch was queued for 2.4 s on average.
  Its `DELETE` statements lock at once, and its commit then waits for the upserted keys.

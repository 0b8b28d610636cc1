# A seeded simulation of the write path

## Problem

Release 0.3.0 lost acknowledged updates and damaged indexes, between statements, rollbacks and index writes. No unit test named those classes. The history tests reach them, but one fault
takes about 10 s, and a failure does not repeat. The write path was about to be redesigned, so it needed a test that does both. [The manual](../../../docs/simulation.md) says what that test does.

## Options

| Option | Change to the nodes | Assessment |
|---|---|---|
| Pass a `NodeEnvironment` to every constructor, and replace Raft by a model | In `cluster` alone, 137 lines read a clock and 115 wait; sessions and queries have more | Not built. One forgotten `future.get(timeout)` breaks a seed. Libraries keep the real clock, so JRaft, Netty and the driver could not take part. |
| A static facade, with a wrapper for each kind of timed wait | The same lines, without the constructors | Not built. It has the same gaps. |
| **An agent that links the JDK's calls to a scheduler as classes load** | `Limits`, whose two methods return their argument | Chosen. |

The design review held that JRaft cannot take part, because it has its own threads, static pools and clock. The agent replaces those too: the first run that started its nodes elected leaders in virtual time.
So there is no model log. Leaders change, and uncommitted entries are lost, for their real reasons. `RunningReplica` is still an interface, so that the library can be replaced.

The price is a dependency on JDK 25's `VirtualThread`: its constructor, three of its fields, and the thread that resumes the waiters of monitors. A later JDK that changes them fails with a linkage error, or in `DeterminismTest`.

## What determinism took

| Source of variation | Remedy |
|---|---|
| Threads | All are virtual, on one carrier. The scheduler draws the next one, and preempts before monitors and calls of `java.util.concurrent`. |
| A contended monitor is handed over by a platform thread | That thread never starts. The carrier takes the JVM's list after each step. |
| Identity hash codes, and the salt of `Set.of` | `-XX:hashCode=2` makes each 1. The collisions took about 2% of the carrier's samples. |
| Static initializers run in the first seed only | They get a fixed clock and an unseeded random source, and their threads never run. |
| Static pools and caches | Each simulated process has its own copy, and runs the initializer again. |

Three mistakes are worth knowing:

- Copying only *some* static fields is worse than copying none. Each node had its own counter of segment ids, but all shared the cache under those ids. Ten of the first twelve seeds failed with duplicate rows and wrong indexes,
  which looked like real bugs. `EnvironmentRulesTest` now lists each static field with state.
- `Collections.shuffle` keeps a static random source, and a transfer of leadership calls it. One failed seed therefore passed when it ran alone. The two seeds of `DeterminismTest` had not shown that.
- The first barrier between rounds was `LOCK TABLE`. A statement whose client is lost runs on, and holds no table lock between two attempts, so it committed in the next round.

## Unknown outcomes

A marker row in each transaction would tell whether it has committed, but it would flush the write buffer and rule out autocommit, which are the forms under test.
The replay instead gives such a transaction each unused version in turn, and backtracks. Rounds of about 100 transactions, each with a full read at its end, keep that search small.

## Speed

A seed of 500 to 1,000 transactions takes 0.2 to 2 million steps. On a machine that other builds kept overloaded, that was 6 to 30 s after the first seed of a JVM, and 30 to 100 s for the first.
The profile is flat: the scheduler took about 2% of the samples, and the rest is the nodes' own code, for three replicas and with a cold compiler. A million transactions thus need about 7 core-hours. That run has not been made yet.

Drawing tables and limits for each round, and not for each seed, gives five times as many combinations for the same CPU time.

## What it found

In the first 100 seeds on the lock queue and the write buffer, before they were merged, it found no wrong answer, and these bugs.

| Bug | Frequency |
|---|---|
| `ON CONFLICT DO NOTHING` waited for a prepare in a deadlock that no probe saw; large updates and buffered writes formed similar cycles | 6 of the first 17 seeds |
| A withdrawn grant kept its other keys from an older waiter, for ever | 2 of 33 seeds |
| A wait of over 10 s failed with `57P03` at a planned transfer of leadership | 1 of 33 |
| A request yielded its grant and got it back in a loop, at full speed. The run never reached a timeout in virtual time, so a round now has a limit of steps. | 2 of 25 |
| A resharding just after a node's start was refused with `53100`, in code that 0.3.1 has too, because the first heartbeat preceded the first measurement of the disk | 1 of about 150 |

## Planted faults

Each fault was compiled into a copy of the new write path, and seeds ran from 1 until one failed. The sources have no switch for them. The numbers hold for that day's workload.

| Fault | First failing seed | Shown by |
|---|---|---|
| Applying a prepare accepts the delete of a row that another commit has deleted | 1 | `40001` from the index's shard, without a cause |
| A key is granted while a pending prepare holds it | 1 | A lost lock without a fault |
| A planned transfer hands no lock over | 3 | `40001` without a cause |
| A deposed leader grants without the snapshot's position | None of 14; 7 with only deletes, merges and the fault `PAUSE_AND_ISOLATE`, which was added for it | `XX001` |
| A flushed upsert takes the number of the flushing statement | 2 | A read that no snapshot explains |
| A failed flush does not abort, and the commit verifies nothing | 16 | The commit log refuses a table change without its index |
| A keyed statement does not see a buffered upsert | 2 | `21000` |
| An upsert with `WHERE` is deferred | 1 | A changed row to which the statement does not apply |
| One whose expression can fail on the stored row; one whose `CHECK` reads it | 2; 4 | A row count in place of the error |
| A snapshot request joins a read in flight | 13 | An ended lease without a fault, probably from a stale lock queue |
| The flush does not notice a new index while it waits for its locks | None of 7 | |
| A repeated statement omits the shards that had accepted it, once an index buffer has filled | None of 23 | |

The first version of the workload had only conditional upserts that add, which are never deferred, so 15 seeds missed that fault. Planting shows the gaps of a workload better than reading it.
Not planted: `FOR UPDATE` and partial retries, which the code lacks, and a default or privilege that changes before the flush, which the workload lacks.

**The real lost update of 0.3.0** is rare here. On the commit before its fix, 50 seeds missed it twice, with limits on the wrong buffers. With a limit on the buffer of one shard, the 21st seed lost an acknowledged
`UPDATE ... WHERE category = 4`. That fits the bug, which needs the index rows of a repeated statement to fill one shard's buffer, but the cause was not confirmed: this was the seed that the shuffle kept from repeating,
and the first 20 seeds passed after that was fixed. Those runs also found 0.3.0's [`0A000` after a timeout](../../fixes/transactions/cancelled_batch_unsupported_history-5.md) twice.

## The cost of a transaction

`TransactionCostTest`, on 6 data nodes and 6 shards, from a gateway without data, with one index. The batches have 100 rows. Each figure is the least of five runs.

| Form | Round trips before; with the lock queue and write buffer | Requests and one-way messages before; after |
|---|---|---|
| Update by key | 8; 6 | 18; 16 |
| Five updates in a block | 19; 10 | 53; 42 |
| Upsert of existing, equal rows | 6; 6 | 33; 33 |
| Adding upsert | 8; 6 | 51; 33 |
| Batch of upserts | 7; 6 | 38; 33 |
| Update of a range | 9; 9 | 59; 59 |

Subtracting the messages of an idle window did not work, because heartbeats and compactions differ by 10 to 20 between windows. Counting with a delay of 1 ms leaves almost none in the window.

# The commit protocol and its cost

All local numbers come from a 32-core virtual machine that other builds shared (load average 25 to 160,
a wake-up costing up to 0.1 ms). Counts of messages and hand-offs are exact; times vary by a factor of
two between runs, so no change below is claimed from timing alone.

## Aborts without abort records

The starting design raced commit and abort records in the commit log, with a floor per gateway. A long
`COPY` holds such a floor down while thousands of commits a second pile up above it.

Only a transaction's gateway can commit it. So it is enough to know that the gateway has finished with it,
or that the gateway's epoch has ended, and then to read the commit log. A gateway sends one commit batch at
a time, which makes the floor a batch number. The log holds no state per aborted transaction.

**The bug in it:** after an epoch ended and the shards had aborted, the gateway's next statement made the
transaction pending again, and a `SELECT` in it saw only the later writes. The commit was refused, but the
answer was wrong. We had seen this case while designing, and dismissed it as negligible; the history check
hit it three times in one run. A read now carries a fingerprint of its own writes, checked after each batch.

## Reading a snapshot

| Design | Round trips | Thread hand-offs | Leader's messages, 5 members |
|---|---|---|---|
| JRaft `readIndex` at the leader | 2 | 12 | 10 |
| **The gateway asks the leader and the other members at once** | 1 | 4 | 2 |
| Leader lease | 1 | 4 | 2 |

A lease would trust clocks. The chosen read does not: only a leader's state ever answers clients, so that
state is current if a majority, asked after the read began, knows of no later term.

Replies are deltas against the gateway's last view. Sending all unresolved outcomes would be 2,000 per
reply at 10,000 commits a second.

A follower learns the commit index only from its leader's next message. Instead of sending that message, the
read token names a (term, index) that the term's own leader acknowledged; a follower that holds this entry
commits it locally. That costs nothing, and works while the shard has no leader.

## Resolving

The metadata leader first pushed outcomes to every shard every 200 ms: 320 requests a second at 64 shards.
Prepares already carried the outcomes, so commit records now report each shard's resolved version. Under
steady writes, only the horizon is pushed: 32 requests a second.

## Hand-offs

In a profile at 11,800 single-row commits a second (3 nodes, 8 shards, 384 clients) no method of ours stood
out: `fsync` took 15% of the samples, and parking and unparking about as much. We removed hand-offs:

- Small appends and their replies run on the event loop; the appending thread also sends to the followers.
- `CompletableFuture.orTimeout` woke the JDK's timer thread 1,100 times a second under load. The transport's
  tick now expires requests.
- JRaft's timers share two threads, and their deadlines are rounded to a grid. Idle, a node with 22 groups
  wakes 356 times a second; before, one with 9 groups woke 437 times.

Not done: one log for all groups of a node, and skipping heartbeats after an append (about 10% of the
messages). Neither matters at one replica per node.

## Overload

192 concurrent `COPY` statements on one-core machines collapsed the cluster. Saturated leaders missed a 10 s
timeout, gateways sent each megabyte again to all three replicas, and followers refused entries that the leader
then also sent again. Refusing with a backoff, our first fix, still moves the bytes. A gateway now reserves room
on the leader before it sends, waiting does not count against a timeout, and a follower delays its reply. With
40 statements against two leaders pinned to one core each, the load ran at 103 MB of CSV a second without an election.

## Locks

Wait-die with a timeout (the younger gives up after 50 ms, or 1 s in a transaction) failed waiters that
were in no deadlock. Worse, the server repeated the statement while the transaction kept its earlier locks, so
a real deadlock would have lasted the whole 10 s of retries. Our second rule failed a transaction that waits for an
older one while an older one waits for it. That also hits plain wait chains: 1 of 30 `pgbench` transactions failed.
Now probes follow the wait edges, and only the youngest member of a real cycle fails.
Its cost: 16 clients updating 2 of 9 rows per statement fell from 50 to 18 commits a second (one run each),
probably because a real deadlock now takes more retries to find.

Waiters poll, and each poll is a log entry. One row that 16 clients update commits 31 to 89 times a second (106 with one client);
a queue at the shard's leader is the next step.

## Failover

JRaft checks its election timeout once per period, and a split vote costs another 1 to 2 s; one test
measured 3.5 s until the next write. The timeout is now checked six times as often, a split vote is retried after
a quarter of the time, and after a refused connection one designated follower campaigns at once. A leader that
resumed from a 1 s pause used to step down for its own silence; timers now wait for one round of heartbeats after
a pause. The longest write gap in 20 mixed faults on 5 nodes was 1.8 s.

## A measurement that failed

We ran 197 nodes in seven processes to measure the metadata leader. The machine's load average reached 307,
and latencies were seconds, so the run shows only that the cluster forms and keeps committing at that size.

## Write throughput of an earlier build

Measured on loopback, on a 32-core virtual machine that other jobs kept at a load average of 80 to 125.
A sync took 0.3 to 1 ms. The nodes ran with `--warm-up-rounds 0`.

| Workload | Cluster | Result |
|---|---|---|
| Single-row `INSERT` with a random primary key, 128 `pgbench -M prepared` clients per node, after 25 s of load | 3 nodes, 8 shards, `--cores 4` | 16,200, 17,900 and 28,400 commits a second in three runs |
| The same with one client | The same | 3.2 to 5.9 ms per commit |
| `UPDATE` of one row by 16 clients | The same | 31 and 89 commits a second in two runs |
| `bin/convoy bench freight load --jobs 9`, 2.5 GB | 9 nodes, 64 shards, `--cores 2` | 230 MB of CSV a second, one run |
| Idle, 45 s after start | The same | 5% of a core per node, a third of it the JIT compiler |

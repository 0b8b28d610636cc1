# Running 2 TB on 197 one-core nodes

The target is a dashboard p99 of 2 s at 2,000 queries a minute. The first attempt (ba9a3e3) missed it and the second (b5bc052) meets
it; [the record of release 0.1.0](release_0_1_0_figures.md#many-machines) has the final figures. Most changes below were deployed together, so their
individual gains are not isolated.

## Rehearsals

| Nodes | Observation | Decision |
|---|---|---|
| 12 | The C2 compiler took 12% to 46% of the only core | A lower priority for compiler threads was tried and dropped |
| 64 | Saturated near 250 queries a minute. Tunnel and TLS took about 22% of CPU, steal 18%, and collections of a small young generation 10%. A stream cost about 0.4 ms and a byte 10 ns | Block-wise packing, dictionaries and shifted columns in exchanges; deferred flushes; a young generation of at least 35% of the heap |
| 32 | One machine was 2.2 times slower than the rest, and saturated | `ReplicaWeights` moves work away from slow nodes |

## The first attempt at full size

| Failure or cost | Decision |
|---|---|
| At start, a timeout of 1 s closed connections during their TLS handshake, and the retries overloaded the nodes | Connections get 6 s |
| A load by 192 `COPY` connections collapsed in timeouts | Loaded by 128. Backpressure was added afterwards, and is untested at this size |
| 4 of 16 load parts stopped: a lost node's replica was rebuilt on a full disk | Placement checks free space; the load finished with `--resume` |
| Serial GC and G1 both took under 1% of CPU, but Serial had full collections of 127 to 240 ms | G1 |
| G1 shrank and regrew a pretouched heap, with pauses of 1.5 to 6 s | `-XX:MaxHeapFreeRatio=100` |
| Compaction of history took 7% to 9% of CPU, and some lookups were linear in 15,700 segments | Both fixed |
| Concurrent queries chose the same replicas | `PositionArbiter` picks the least loaded replica position |
| A stage of q02 used only 25 nodes | Widened to 64 |
| Coordinator tasks queued behind scans | They have priority, and a stalled scheduler gets an extra permit |

Three machines were lost without a planned fault, and were replaced with empty disks. Two more were reported lost after the
last run had started.

That build had p50 607 ms and p99 2,906 ms at 1,600 a minute, and 2,000 saturated it (p50 16.5 s, 11% timeouts). Five faults at
1,000 a minute gave a p99 of 4,425 ms. One run at 1,200 had a stall of 5 s. Other runs: 500 a minute directly after a restart had 47 timeouts in 316 queries (cold JIT);
800 a minute had p50 800 ms and p99 4,454 ms; a second cached run at 2,000, overlapped by another run, had p50 3,650 ms and p99
16,417 ms. An earlier build had p50 670 ms and p99 4,072 ms at 1,000 a minute.

### Why it missed the target

At 2,000 a minute, 192 cores allow 5.8 core-seconds per query. A query takes about 2.9 in operators and an estimated 4.5 with
the network. Mean CPU is 72% and the busiest node is at 89%, and a query waits for its slowest node. q02 takes 16 core-seconds,
about 30% of all operator time, and its median alone is 1.8 to 2.1 s. So q02 must get faster before any rate can meet the
target; queueing on slow nodes comes next.

### Answers that differed

26 of the 429 answers of the run at 1,600 a minute were compared with DuckDB, which replays the commits in the drivers' logs.

| Template | Version | Expected | Returned |
|---|---|---|---|
| q12 | 79,844 | 142,085 rows, 95,106,380.72 | 142,086 rows, 95,107,306.53 |
| q10 | 81,124 | 1,011,913 | 1,012,029 |
| q01 | 82,435 | 2,074,497 | 2,074,734 |
| q12 | 82,508 | 95,142,691.04 | 95,143,157.59 |
| q04 | 82,712 | 288,223 rows, 238,865,573.95 | 288,234 rows, 238,873,059.87 |

Convoy's value is the larger one each time. That fits inserts which committed but were never logged, because several drivers had
been killed in earlier runs on the same data. It would also fit a defect that applies or reads rows twice. The logs were not
kept, so neither is excluded. The next run at this size should verify answers first, on data whose drivers all exited normally.

A local experiment (3 nodes, size `tiny`, 69f6e1e) shows that the first cause is sufficient. After three runs and two cluster
restarts, 270 of 270 answers were right. One driver was then killed during a run, and after a further run 11 of 423 differed,
likewise with higher counts from Convoy. `verify` then reported such answers as wrong. Drivers now log each write before they
send it, and `verify` audits the inserted rows first.

## The second attempt

The work started from a profile of each template on 64 idle machines. Times are in milliseconds, and the second attempt's are from
the 192 nodes, at 1450ce1.

| Template | Latency | Operator CPU | Streams | MB | Main change |
|---|---|---|---|---|---|
| q01 | 127 to 137 | 1,706 to 1,415 | 1,471 to 1,474 | 27 to 25 | Aggregation indexed by the key |
| q02 | 560 to 292 | 12,023 to 5,392 | 10,879 to 6,017 | 167 to 100 | [One exchange for both sides](../execution/range_joins_at_scale.md) |
| q03 | 115 to 142 | 1,610 to 1,547 | 580 to 582 | 4 to 6 | None |
| q04 | 64 to 60 | 800 to 168 | 127 to 129 | 0.5 | [A bitmap for the anti join](../execution/hash_operators.md) |
| q06 | 184 to 192 | 3,036 to 1,034 | 3,913 to 1,867 | 52 to 16 | Keys with a NULL are excluded first |
| q07 | 177 to 131 | 3,149 to 447 | 3,288 to 709 | 30 to 7 | The same |
| q10 | 145 to 268 | 1,682 to 905 | 3,377 to 1,547 | 39 to 28 | Accepted rows bypass the join |

[Replica choice by speed](../execution/replica_choice.md), [admission](../execution/overload.md) and [cheaper Raft snapshots](../recovery/raft_overload.md) came with them.

| Observation | Decision |
|---|---|
| One slow node collected the `COPY` statements of many jobs, and its part of the load took 1,264 s against 885 to 1,002 | The loader takes idle hosts only |
| At 1450ce1, two runs of 60 s at 2,000 a minute had p99 2,298 and 1,809 ms, and q02's own was 3.4 and 2.8 s. Three faults in 130 s gave 2,329 ms | A query falls back after 500 ms of a one-core node instead of 250. q02's p99 became 1.7 s, in a longer and warmer run |
| With the cache, hits collapsed at saturation, and 3,600 a minute were answered | Busy holders are no longer refused: about 6,000 |
| q11's filter was estimated at 1.4 million rows instead of 55 million, so 10 workers got its exchange | Overlapping ranges are merged: median 2.4 to 0.9 s |
| Merging 64 sorted streams took 27% of a coordinator's CPU, and the kernel and tunnel about as much | A tree of losers, and TLS records that share packets. No gain was seen: all rows of q01 took 4.8 to 7.0 s before and 5.5 s after, each on a coordinator that had not run it before |
| Bit unpacking took 15% of operator CPU, in loops too short for 512-bit vectors | `-XX:MaxVectorSize=32` was up to 45% faster in isolation, and seemed 30% faster in whole queries. With the cores swapped the gain vanished, so it was dropped |
| The first 40 to 50 s of queries after a restart had a p50 of 1.2 to 5.3 s, and once one query failed with 08006 | Not fixed. The likely causes are uncompiled code and the TLS handshakes between all pairs of nodes |
| A replaced node's first snapshot transfer failed, and it passed its recovery gate after 218 s | Not investigated |

## What limits the rate

At 2,000 a minute the data nodes use 95 cores. In a profile of one node, operators took 22 points of 43; the transport threads, the
kernel and the tunnel took most of the rest. A query sends about 1,300 messages at [0.45 ms each](../execution/replica_choice.md#the-cost-of-a-message).
6,000 a minute would need about half the CPU per query. q01, q02 and q03 are 75% of the dashboard's operator time, and q01 and q03 are
mostly scans, whose profile is flat apart from bit unpacking.

The p50 of 465 ms is three times the idle latency at only 49% mean load. Queries arrive in fours, three replicas serve them, and
each stage waits for the longest of 64 queues. The goal of 500 ms for p99 therefore needs far less CPU, not only better scheduling.

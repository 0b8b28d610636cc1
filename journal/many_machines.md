# Running 2 TB on 197 one-core nodes

The target is a dashboard p99 of 2 s at 2,000 queries a minute. It is missed; [the manual](../docs/performance.md#many-machines)
has the final figures. Most changes below were deployed together, so their individual gains are not isolated.

## Rehearsals

| Nodes | Observation | Decision |
|---|---|---|
| 12 | The C2 compiler took 12% to 46% of the only core | A lower priority for compiler threads was tried and dropped |
| 64 | Saturated near 250 queries a minute. Tunnel and TLS took about 22% of CPU, steal 18%, and collections of a small young generation 10%. A stream cost about 0.4 ms and a byte 10 ns | Block-wise packing, dictionaries and shifted columns in exchanges; deferred flushes; a young generation of at least 35% of the heap |
| 32 | One machine was 2.2 times slower than the rest, and saturated | `ReplicaWeights` moves work away from slow nodes |

## Full size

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

Runs of the final build that the manual omits: 500 a minute directly after a restart had 47 timeouts in 316 queries (cold JIT);
800 a minute had p50 800 ms and p99 4,454 ms; a second cached run at 2,000, overlapped by another run, had p50 3,650 ms and p99
16,417 ms. An earlier build had p50 670 ms and p99 4,072 ms at 1,000 a minute.

## Why the target is missed

At 2,000 a minute, 192 cores allow 5.8 core-seconds per query. A query takes about 2.9 in operators and an estimated 4.5 with
the network. Mean CPU is 72% and the busiest node is at 89%, and a query waits for its slowest node. q02 takes 16 core-seconds,
about 30% of all operator time, and its median alone is 1.8 to 2.1 s. So q02 must get faster before any rate can meet the
target; queueing on slow nodes comes next.

## Answers that differ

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
likewise with higher counts from Convoy. `verify` does not detect an incomplete log, and reports such answers as wrong.

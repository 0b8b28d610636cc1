# Wrong estimates and frequent keys at run time

## Problem

With statistics that claim 1,000 tracking codes, q11 merged and broadcast 55 million groups, and took 8.6 to 10.2 s instead of 2.1 to
2.6 s. A key that became frequent after the last analysis loaded one worker.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Switch the routing of a running exchange | The other input and every later operator rely on the distribution. A co-located input has no exchange to switch. It cannot change the form of a subquery, which is where q11 gains. |
| Hold the probe side until the build side has been counted | One more round trip in every query, for a rare case. |
| Plan again with every exchange partitioned | A broadcast of 300,000 rows would become a shuffle of 150 million. |
| Plan again by cost with corrected estimates, and restart | Chosen. It reuses the retry path and every rule for frequent keys. The work before the restart is lost, so the limits are reached early: at 30% of one worker's share for a key. |

A first design let each sender decide alone, from its share of the limit. One sender that holds all rows would then report 64 times
too many, so the coordinator sums the reports instead. The key limit is a row count, not a fraction of the rows so far, because
sorted input starts with one key.

## Measurements

Three nodes with two cores each on a busy machine, 5 million shipments a day; the least of three runs.

| Query | True statistics | False, without replanning | False, with replanning |
|---|---|---|---|
| q11 in memory | 1,074 and 1,237 ms | | |
| q11 with 128 MB | 1,269 and 1,215 ms | | 1,310 and 1,308 ms |
| A key shipment estimated at 689 rows, with 14 million | 596 ms | 4,176 ms, 652 MB spilled | 577 ms |

[The record of release 0.1.0](../benchmark/release_0_1_0_figures.md#frequent-keys) has the figures for frequent keys.

| Change | Before | After |
|---|---|---|
| Right and full joins: split only the frequent key's rows into an inner and an anti join, not all rows | 1.7 and 1.5 times the time of uniform keys, at 40% | 1.14 and 1.15 |
| 64 buckets per worker for a split window, instead of 16 | Busiest node at 1.4 to 2.1 times the mean | 1.2 to 1.3 |
| Splitting a shard with 40% of the rows over its 3 replicas, on 12 nodes | Busiest worker reads 5.4 times the mean; 52 ms of CPU | 2.4 times; 36 ms, and 30% more CPU in total |

The split shard is divided by row ids, because replicas need not have the same files. It did not shorten that 50 ms query on the busy
machine.

## One node with two shards

The first three runs on a quiet machine (`974ab7e`, 3 replicas) had a busiest node above 1.5 times the mean in 48 of 198 cells with
frequent keys, and in 6 of 33 with uniform keys, at most 1.86. The cells differed between runs, so the JIT compiler was suspected.
The round-trip counts showed the cause: 26% to 46% of the queries ran on 11 nodes. The greedy choice of replicas ends with one node
holding two shards when a replica position names a node twice. Ignoring the load weights did not help. With `ShardBalancer`, 200
of 200 queries used all 12 nodes.

## Open

On 192 nodes some executions of q06 and q07 were planned again. That was not reproduced, and its cause is unknown.

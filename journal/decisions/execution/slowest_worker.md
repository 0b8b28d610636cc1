# The slowest worker of a query

All runs: 192 one-core data nodes, 64 shards, both indexes, 2,000 queries a minute, cache off. Times are in ms, and pairs are p50 / p99.
A temporary patch logged when each node started and ended each attempt. JVM options ran side by side in one cluster, on 48 nodes each,
and each node's time was divided by the median node's for the same query. Other comparisons are single runs.

## Problem

At e979051c and the `window` size, the dashboard took 116 / 358. The median worker held its CPU permit for 6 ms, and the slowest for 25,
even where the data is even (q04: 3.4 and 14). Planning took 20 ms, and the requests and replies of the last worker 21 and 13.

## One slow machine

One machine, on a busy host, was the slowest or the coordinator in about half of the 30 slowest queries. It still got half of a normal share. Its *slowness*
was a geometric mean, which hides rare long stalls; light queries gave no sample; and a healthy replica counted as busy until the whole
query ended, ten times longer than its own part.

`NodeLoad` now adds four times a node's mean *stall* (its time beyond 2.5 times the median node's) to its expected finish, and lets a backlog
drain with time. Before, that machine was the slowest worker of 95 of 1,681 queries. Afterwards it was not among the ten most frequent, and no
node exceeded 19 of 790. That run had a factor of 2, and the two changes were not measured separately. Its p99 did not improve (118 / 368), because the
nodes had just restarted.

## Collector and compiler

| Side by side | Permit time / median node, p50 and p99 | Result |
|---|---|---|
| ZGC | 1.00, 4.33 | |
| with huge pages | 0.99, 4.18 | No gain |
| without speculative compilation (`PerMethodTrapLimit=0`) | 1.16, 5.38 | Lost |
| Serial with huge pages | 0.89, 3.38 | Fastest, but its full collections stop Raft |
| ZGC, second cluster start | 1.04, 4.20 | |
| with a third of the compile thresholds | 0.98, 4.08 | Chosen |
| with the JVM's default inlining | 1.05, 4.92 | Lost: C2 took 9.3% of the core instead of 2.8% |
| G1 with huge pages and `MaxTenuringThreshold=1` | 0.96, 3.52 | Chosen |
| ZGC, 2 TB, the 90 s after a restart | 1.09, 4.59 | |
| G1, two groups | 0.98, 3.82 and 0.97, 3.66 | Pauses of 11 ms every 25 s, at most 81 |
| G1 with `FreqInlineSize=70`, `MaxInlineLevel=5`, `InlineSmallCode=500` | 1.00, 3.76 | Chosen: C2 took 2.4% instead of 6.1% |

This reverses [the choice of ZGC](../cluster/cold_start.md#collector-pauses), which was made without indexes, at several times the allocation rate.
The first 2 TB run with G1 had pauses of 70 to 210 ms: after the load, marking began again after nearly every young collection. The launcher now fixes the
threshold and doubles the region size. The pauses were gone in the next run, but that one followed a restart and not a load.

Idle priority for C2 changed nothing, and for ZGC's workers as well little (2.1% of tasks over 10 ms late, against 2.7%). Query threads at
nice 5 made the p99 ratio worse (7.1 against 4.8).

## Replaying real queries

In the first 10 s after a restart, the compilers took 49% of the JVM's CPU. In its first 95 s of real queries, one node loaded 262 classes, deoptimized 284
times and compiled 556 methods with C2: the scratch workload takes other branches than real data and real SQL texts.

| Option | Result |
|---|---|
| A scratch workload that is closer to the benchmark | It would help no other schema |
| Saving plans | Their encoding belongs to one build, and their tables may be gone |
| **Saving the text of each node's last 30 short queries, and running one every fifth warm-up round** | Chosen |

| After a restart | First seconds | Queries over 250 ms in the first 40 s |
|---|---|---|
| Without replay, `window` size | 374 / 1,566 | 324 |
| With replay, 2 TB | 121 / 304 | 39 |

The second build also has cheaper planning and operators, so this overstates the gain. Replay fills the plan caches and the page cache too, but
not the result cache. It does nothing for a cluster that has never run a query.

## Delayed acknowledgements

Each pair of nodes talks every few seconds, and Linux acknowledges at once on an idle connection. `DelayedAckHandler` keeps the delay on.

| 2 TB, runs of 40 to 50 s in this order | On | Off | On |
|---|---|---|---|
| With indexes; the first run is the coldest | 74 / 245 | 74 / 222 | 63 / 161 |
| Without indexes; the first run is the first use of those plans | 244 / 969 | 203 / 754 | 214 / 858 |

It gains up to 10 ms with indexes, and may lose as much without. The evidence is weak; it stays because dashboards are meant to have indexes.

## A restarted planner

After the metadata leader was killed and restarted at 2 TB, p99 stayed near 450 ms for over a minute. Of 324 queries over 250 ms, 303 had spent over 150 ms
in planning, presumably on that node, which was busy with its warm-up. A planner now refuses clients' queries until it is warm, and a coordinator avoids it for 30 s instead of 5.

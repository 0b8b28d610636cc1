# The cost of a small query under changes

## Problem

Under the live load, an index has about 50 segments on a shard, a third of which mix all days. A portal query spent 70% of its operators' time in storage, and allocated 900 kB.

All figures are indicative: CPU samples of one node with three shards of the real size, at 1,000 portal queries and 3,000 changed rows a second, on four cores that other work shared.
Each is a single run, and equal runs differed by up to a third.

## Changes

| Change | Cost before | Cost after |
|---|---|---|
| A key directory for segments that are searched often | Value filters: 20% of the storage samples | 8%, and 6% for the directory |
| Column ranges of each segment in the leaves of the segment index | 6% | 5% |
| Scratch arrays of 128 rows, until a batch is larger | About 40% of the allocation | Not measured by itself |
| These three, and the block cache | Storage 0.62 ms a query; operators 1.6 ms (p05 2.5, p03 1.1, p02 2.3) | 0.43 ms; 1.1 ms (0.8, 0.5, 2.2) |
| No lock or identity hash for each segment; definitions in place of a digest; no timer for each fetch; loops for the hottest streams | About 15% of p02's storage samples, and 5% of the others | Within the noise |
| Pages that are in use are not prefetched again every 10 s | 7% of the storage samples of dashboards on 48 machines | Not measured |

A directory is built once the searches have cost as much as building it, so a cache that is too small about doubles their cost at worst.

p02 gained almost nothing. It visits about 50 summaries on each shard of a spread key, at some 9 µs each, mostly cache misses.

## Dashboards

CPU samples of the workers, for each query of the mix. `convoy.last_query` counts wall time under a permit, which was 1.4 to 1.9 times as much.

| Data | Core-ms |
|---|---|
| Still, cache off | 8.3 |
| 5,000 changed rows a second (20,000 on 12 shards), cache on | 9.7 |
| The same, under a snapshot retained for 3 million changes (ten minutes) | 11.2 |

The limit of twice holds against still data without the cache. It does not hold against repeated queries that the cache answers whole.

## Many shards

Four nodes with one replica of 64 shards have the fan-out of twelve with three. With 500,000 shipments a day, a portal query took 4.3 ms of all node CPU, against under 1.6 ms on the single node above. The limit of 1.5 times is missed.
Storage was 24% of it, codecs 9%, and the rest flat.

| Option | Assessment |
|---|---|
| Spread a key over only as many shards as its share needs | By Zipf's law, 10 shards in place of 24 for p01, but little for p02, which nearly always has one of the largest lanes. It changes the routing of writes. Not built |
| Summaries by key and day for mixed segments | Their runs would average under two rows. Not built |
| Run the whole plan on the node that holds its key | Saves one of two or three requests. Not built |

The shared scheduler now moves a query's shards into one zone if that delays its last one by at most 6 ms. Only unit tests cover that.

## Overload

A pool of 133 connections never made the queue of a node longer than 0.2 s, so the excess waited in the client without a limit. A node now also refuses from 100 waiting queries and 25 ms on, before it looks up a prepared plan.
A node cannot tell such a pool from a closed-loop client, so one with over 100 connections that saturates a node for 5 s now gets errors too.

| Offered a second | Answered | Latency, with the wait in the driver |
|---|---|---|
| 2,000 | All | p99 109 ms |
| 4,000 | 2,470 | p50 1.1 s, counting refusals as infinite |
| 6,000 | 2,580 | |

The driver shared the cores. At 400 a second, three concurrent q11 raised the portal p99 from 14 to 19 ms.

## Next

- One corrected summary by key and day for a whole replica, so that p02 visits only the segments with new deletes.
- Share a scan's analyzed filter among the shards of a fetch: 14% of the storage samples on 64 shards.

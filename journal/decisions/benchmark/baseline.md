# The baseline

`a10a137` is the first commit that runs the main job: its parent cannot evaluate expressions. `f7dba46`, two commits later,
passes the same checks. The checks were repeated at `63662d3`.

| Check | `a10a137` | `f7dba46` | `63662d3` |
|---|---|---|---|
| 14 templates against DuckDB, 3 nodes, 8 shards, 45 days of 2,000 shipments, seeds 1 to 3 | 14 of 14 | 14 of 14 | 14 of 14 |
| After `kill -9` of every node: row count and sums unchanged, then a new load with seed 4 | 14 of 14 | 14 of 14 | 14 of 14 |
| 9 nodes, 64 shards, 45 days of 100,000: q01 and q03 for 35 s with 20 writes a second, checked at their snapshots | 80 of 80 | 72 of 72 | 20 of 20, sampled from 88 |
| Highest round-trip count of q01 and of q03 in that run | 107, 407 | 107, 351 | 53, 45 |

`EXPLAIN (ALTERNATIVES)` of q09's invoice subquery, planned from statistics of 1,000,000 shipments a day on 3 nodes, in estimated
milliseconds. The large outer side drops the customer and the `LIMIT`.

| Commit | Outer side | `batched_apply` | `magic_set` | `unnest` |
|---|---|---|---|---|
| `a10a137` | one customer | 17.7 | **17.7** | 66.6 |
| `a10a137` | all customers | 997.5 | 997.5 | **592.8** |
| `d913f72` | one customer | **15.9** | 15.9 | 94.7 |
| `d913f72` | all customers | 1,159.8 | 1,159.8 | **748.1** |

The first two forms are equal here because the key is the shard key. At 100,000 shipments a day the baseline chooses `unnest` for
both sizes.

## Times per template

One node on 8 cores of an otherwise idle machine, 45 days of 1,000,000 shipments, by
`bench/compare_duckdb.py --nodes 1 --warm-ups 4 --runs 5` (copied into the baseline's checkout). The two commits ran alternately,
three times each. A time is the median of the three runs' medians, with their range. Two other clusters ran on other cores during
the runs of `7855e39` only, which can understate the ratio. [The record of release 0.1.0](release_0_1_0_figures.md) has the hardware and later figures.

| Template | `f7dba46`, ms | CPU ms | `7855e39`, ms | CPU ms | Ratio of the times |
|---|---|---|---|---|---|
| q01 | 73 (65-84) | 348 | 45 (41-46) | 162 | 1.61 |
| q02 | 391 (366-424) | 1,442 | 120 (116-134) | 734 | 3.26 |
| q03 | 84 (75-84) | 504 | 38 (38-52) | 216 | 2.19 |
| q04 | 27 (26-33) | 124 | 19 (17-26) | 66 | 1.46 |
| q05 | 23 (22-27) | 94 | 12 (10-14) | 36 | 1.90 |
| q06 | 49 (37-52) | 232 | 32 (32-41) | 162 | 1.53 |
| q07 | 100 (94-151) | 478 | 43 (37-46) | 266 | 2.31 |
| q08 | 14 (14-14) | 40 | 8 (8-9) | 28 | 1.78 |
| q09 | 18 (15-20) | 50 | 10 (9-11) | 28 | 1.82 |
| q10 | 42 (39-43) | 218 | 24 (21-25) | 118 | 1.77 |
| q11 | 416 (383-429) | 2,968 | 407 (384-491) | 2,922 | 1.02 |
| q12 | 23 (23-26) | 110 | 16 (13-17) | 72 | 1.46 |
| q13 | 260 (239-291) | 1,534 | 136 (132-155) | 900 | 1.91 |
| q14 | 116 (105-153) | 680 | 37 (33-40) | 174 | 3.11 |

| Per run | `f7dba46` | `7855e39` |
|---|---|---|
| Speedup over the baseline, geometric mean | | 1.88, 1.78, 1.85 |
| Speedup over DuckDB 1.5.1, geometric mean | 1.92, 1.85, 1.75 | 3.61, 3.47, 3.56 |
| Core-seconds per query of the weighted mix | 0.369, 0.340, 0.328 | 0.164, 0.184, 0.172 |

q11 has not improved: its ranges overlap. An earlier single comparison, on a newer processor under a load average near 85, gave
1.9 times DuckDB for `f7dba46` and 3.9 for `165c7af`.

## Round trips and the number of outer rows

`RoundTripTest` with `-Dconvoy.outerRowCount=5000000` (4 nodes, 8 shards, one replica): for all 14 templates and all four
strategies, the count is within the bound and is the same for 50 and for 5 million outer shipments. The outer tables of q03, q05,
q08 and q14 are smaller, and q09 selects one customer; they are restricted by the same divisor. A proxy that delays each link by
50 ms adds 5.5 and 2.2 delays to q01, and 6.2 and 7.1 to q13; at 50,000 rows it adds 4.2 and 3.7, and 6.5 and 6.2.

The first version of the test used three replicas on five nodes, and the counts differed by up to 10, in both directions. Replicas
are chosen by load, so the set of participating nodes changed between runs. One replica fixes that set.

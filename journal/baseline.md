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

One node on 8 cores, 45 days of 1,000,000 shipments, by `bench/compare_duckdb.py --nodes 1`. Each figure comes from 7 runs that
alternate with DuckDB 1.5.1, after 5 untimed ones. The two commits were measured once each, one after the other, on a machine with
a load average near 85, so the CPU times are more reliable than the wall times. Current figures are in `docs/performance.md`.

| Template | `f7dba46`: median (worst) ms | CPU ms | Against DuckDB | `165c7af`: median (worst) ms | CPU ms | Against DuckDB |
|---|---|---|---|---|---|---|
| q01 | 53 (61) | 251 | 3.2 | 26 (35) | 89 | 7.4 |
| q02 | 386 (524) | 1051 | 0.8 | 73 (107) | 383 | 3.8 |
| q03 | 67 (109) | 261 | 1.4 | 39 (49) | 127 | 2.6 |
| q04 | 22 (29) | 64 | 4.4 | 12 (18) | 43 | 8.6 |
| q05 | 21 (25) | 57 | 1.6 | 10 (12) | 23 | 3.3 |
| q06 | 30 (34) | 114 | 1.5 | 31 (46) | 99 | 2.2 |
| q07 | 74 (87) | 290 | 25.8 | 45 (124) | 180 | 50.0 |
| q08 | 12 (14) | 27 | 1.4 | 7 (10) | 20 | 2.7 |
| q09 | 17 (22) | 39 | 1.4 | 10 (14) | 21 | 2.4 |
| q10 | 37 (56) | 114 | 2.1 | 18 (30) | 77 | 4.6 |
| q11 | 557 (652) | 1826 | 1.8 | 374 (526) | 1514 | 2.3 |
| q12 | 24 (28) | 60 | 1.5 | 24 (25) | 39 | 2.1 |
| q13 | 406 (473) | 1157 | 1.4 | 254 (346) | 606 | 2.9 |
| q14 | 136 (200) | 451 | 0.4 | 46 (60) | 94 | 1.8 |
| Weighted CPU, geometric mean | | 215 | 1.9 | | 101 | 3.9 |

## Round trips and the number of outer rows

`RoundTripTest` with `-Dconvoy.outerRowCount=5000000` (4 nodes, 8 shards, one replica): for all 14 templates and all four
strategies, the count is within the bound and is the same for 50 and for 5 million outer shipments. The outer tables of q03, q05,
q08 and q14 are smaller, and q09 selects one customer; they are restricted by the same divisor. A proxy that delays each link by
50 ms adds 5.5 and 2.2 delays to q01, and 6.2 and 7.1 to q13; at 50,000 rows it adds 4.2 and 3.7, and 6.5 and 6.2.

The first version of the test used three replicas on five nodes, and the counts differed by up to 10, in both directions. Replicas
are chosen by load, so the set of participating nodes changed between runs. One replica fixes that set.

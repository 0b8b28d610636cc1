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

The times per template are in `docs/performance.md`.

## Round trips and the number of outer rows

`RoundTripTest` with `-Dconvoy.outerRowCount=5000000` (4 nodes, 8 shards, one replica): for all 14 templates and all four
strategies, the count is within the bound and is the same for 50 and for 5 million outer shipments. The outer tables of q03, q05,
q08 and q14 are smaller, and q09 selects one customer; they are restricted by the same divisor. A proxy that delays each link by
50 ms adds 5.5 and 2.2 delays to q01, and 6.2 and 7.1 to q13; at 50,000 rows it adds 4.2 and 3.7, and 6.5 and 6.2.

The first version of the test used three replicas on five nodes, and the counts differed by up to 10, in both directions. Replicas
are chosen by load, so the set of participating nodes changed between runs. One replica fixes that set.

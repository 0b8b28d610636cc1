# Questions that the engine was not tuned for

The target: of 40 new correlated questions, none fails or is over 1.5 times slower than DuckDB, and the geometric mean is 3 times faster.
A model wrote two sets, `bench/analyst_questions_{1,2}.sql`, from the schema, before it read any of the engine's code. Set 2 was first
timed after the fixes for set 1. `bench/compare_questions.py --help` gives the commands.

One node with 8 cores and DuckDB 1.5.1 with 8 threads ran alternately on 45 days of 1,000,000 shipments, without index or cache. A time
is the median of three runs. The 32-vCPU machine also ran other work, most of all during the two first runs (load average 85 to 145).

## Results

The *first pass* follows the node's start and warm-up, with one untimed run of each question. The *second pass* repeats all 80.
Figures are speedups in wall time: the geometric mean (the same in CPU time), the worst, and how many are over 1.5 times slower.

| Run | Set 1 | Set 2 |
|---|---|---|
| **First run of the set** | 2.31 (2.58), 0.35, 2 | 2.50 (2.81), 0.35, 2 |
| With the fixes for set 1, equally busy machine | 2.46 (2.84), 0.49, 1 | |
| Without fixes, quieter machine, first pass | 2.42 (2.17), 0.33, 1 | 3.11 (3.48), 0.14, 1 |
| The same, second pass | 3.17 (3.21), 0.35, 2 | 3.62 (3.82), 0.17, 1 |
| All fixes but the last, first pass | 2.76 (2.53), 0.45, 1 | 3.26 (3.71), 0.80, 0 |
| The same after another start | 2.92 (2.57), 1.10, 0 | 3.37 (3.84), 0.59, 1 |
| The same, second pass | 3.78 (3.88), 1.15, 0 | 3.81 (4.15), 0.75, 0 |
| **All fixes, first pass**, partly beside a test run | 2.60 (2.59), 0.99, 0 | 3.23 (3.70), 0.93, 0 |
| **All fixes, second pass** | 3.74 (3.81), 1.44, 0 | 3.86 (4.12), 0.78, 0 |

Both sets missed the target when they were new. From the third row on, set 2 ran after set 1, on a warmer JVM. One of its questions,
`late_in_busy_hours`, is 84 times faster; without it the mean of 3.23 is 2.96.

DuckDB did not finish `above_weight_class_average` and `depot_throughput` in 20 s, so the means are over 39 questions. Convoy took
928 and 357 ms at first, and 354 and 191 ms later. Their answers equal those of DuckDB for rewrites as joins.

No question failed and no answer differed, also with covering indexes on `lane_id` and `customer_id`, which 56 of the 80 plans use.
One difference at 5,000 shipments a day was DuckDB's order of NULLs under `DESC`; the script now sets PostgreSQL's.

## Changes

CPU milliseconds in the second pass, without and with the fixes. They were measured together; profiles attribute each question to a change.
Unaffected questions differed by up to 38% between these two runs.

| Change | Question | Before | After |
|---|---|---|---|
| `RangeCollapse` for two ranges; 7 million rows went to one worker | `daily_backlog` | 2,163 | 560 |
| Short or few rectangles are scanned, without wavelet levels | `cheaper_carrier_available` | 617 | 113 |
| The same for distinct counts | `rolling_active_customers` | 1,080 | 340 |
| `ClusteredKeyIndex` for ascending, sparse keys | `surcharge_per_customer` | 617 | 317 |
| Numeric to double without `BigDecimal` | `transit_percentile_per_carrier` | 717 | 440 |
| Dictionaries of up to 2,048 entries for a join's text; a cache of numeric keys | `peak_hour_per_depot` | 423 | 210 |
| Sums of mixed scales | `carriers_later_than_their_mode` | 433 | 273 |
| `AND` and `OR` as flags; `FILTER` with one value in a batch | `growing_lanes` | 213 | 137 |
| The last fix: a large batch starts with an array index (first pass, wall time) | `rolling_active_customers` | 187, 221 | 132 |

The 14 templates keep their plans. The geometric mean of their CPU times, alternately and without the last fix, was 242, 191 and 245 ms
before, and 215, 204 and 203 ms after.

## What failed or remains

- Reading the home slots of `SparseKeyIndex` in chunks, and keeping small tables emptier, should have saved a fifth of four questions. Their
  CPU time did not change beyond the noise.
- The JIT compiler mattered more to the mean than all the fixes: `consecutive_late_deliveries` took 181 ms in one first pass, and 24 ms in the second.
  That led to a [wider warm-up](../cluster/warm_up.md#ad-hoc-questions).
- [Millions of groups](../execution/hash_operators.md#millions-of-groups) run at little more than DuckDB's speed (`largest_customer_per_carrier`, `daily_spend_spikes`).
- A distinct count over a range without a key still runs on one worker. Two subqueries that group the same rows by different keys scan them twice.

## Sets 3 and 4

A model wrote `bench/analyst_questions_{3,4}.sql` from the schema. The method is the same, and the machine again ran other work. The means omit the
questions that DuckDB did not finish, whose answers are therefore unchecked. No question failed, and no compared answer differed.

| Run | Load average at the end | Set 3 | Set 4 |
|---|---|---|---|
| **First run of set 3** (`e979051`), after the load | 55 | 3.87 (4.29), 0.86, 0 of 37 | |
| **First run of set 4**, after a restart, with the plan changes below | 16 | | 3.34 (3.64), 0.32, 1 of 35 |
| `c4f0f33`, after a restart: also batch division, faster large hash tables and a wider warm-up; timeout 10 s | 57 | 4.42 (5.67), 1.05, 0 of 37 | 4.13 (4.85), 0.82, 0 of 34 |

Three questions of each set are 30 to 41 times faster. Without them, the means of the first runs are 3.2 and 2.7.

To find more bad plans, a model that knew the optimizer wrote 50 questions of unusual shapes: 3.95 times DuckDB, at worst 0.71. One answer differed,
for an average of intervals. With `extract(epoch ...)` both engines returned Convoy's answer.

CPU ms follow. The load average rose to 137 during the second measurement, in which an unchanged plan took 3 times as long, so only large gains show.

| Change | Question | Before | After | Estimated cost |
|---|---|---|---|---|
| `SpoolRestriction`: a `WITH` query with two readers scanned all 45 days | Daily totals against the previous week | 284 | 29 | |
| `ZeroCounts` | Shipments with a count of 0 invoices | 851 | 169 | |
| `UniqueKeyJoin` instead of a sort | Shipments above each carrier's average; invoices above each customer's limit | 666; 1,738 | 382; 1,987 | 674 to 265 for the second |
| One lookup for three columns of a row | Attributes of an invoice's shipment | 1,723 | 1,379 | 75 to 42 |
| No minimum per key for `EXISTS` if the outer key is unique | `delivered_without_timely_invoice` | 670 | 1,020 | 140 to 108 |
| Correlation through `UNION ALL` | `last_account_activity` | 872 | 888 | 260 to 112 |
| Duplicates per day are removed before a range join without keys | `rolling_active_customers`, wall time | 88 | 145 | |

The last three gains are thus not established.

- `discounted_against_customer_rate` averages 17 million exact quotients, which DuckDB computes in floating point. Batch division took it from
  0.32 to 0.71. With a prefetch of wide sums and `nullif(x, 0)` on longs, it ran at 0.82. Deciding most keys from floating-point bounds was not tried.
- Judging a partial aggregate below a join by the groups per worker, not overall, changed the plans of q03 and q14, the latter from 1,293 to 1,683
  streams. It was reverted.
- Deeply nested queries plan 20 to 45% slower in `8967d30` than in `e979051`, with equal memos. The change that causes it was not identified.
- Random queries found an older wrong answer. In `(a, (subquery)) BETWEEN` two rows, the binder evaluated the subquery only for rows that tied with the lower bound.

## Set 5 misses the target

`bench/analyst_questions_5.sql` first ran on `6c672fd`, and nothing was tuned for it. Each of three runs followed a restart and the default warm-up, on
8 cores of a 32-vCPU AMD EPYC virtual machine. The only other work was the comparison of the 14 templates (`compare_templates` of
`bench/compare_duckdb.py`, 4 untimed and 7 timed runs), with its own node on 8 other cores. No query failed, and no compared answer differed.

| Speedup over DuckDB 1.5.1 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Set 5, geometric mean of 38 in wall time (in CPU time) | 2.81 (3.21) | 2.75 (3.27) | 2.82 (3.32) |
| The worst, `bookings_on_lanes_with_weight_in_transit` | 0.47 | 0.57 | 0.43 |
| The second worst | 1.04 | 1.14 | 0.95 |
| The 14 templates, geometric mean | 5.28 | 5.33 | 5.50 |
| The same without q07, which is over 220 times faster | 3.9 | 4.0 | 4.1 |
| The worst template, q14 | 1.23 | 1.56 | 1.75 |
| Core-seconds per query of the mix, Convoy and DuckDB | 0.085, 1.56 | 0.077, 1.47 | 0.082, 1.55 |

DuckDB did not finish `isolated_deliveries` and `idle_time_before_departure` in 20 s. Convoy took 0.2 and 0.07 s, and those answers are unchecked.
Unlike sets 3 and 4, this set has no compared question that is over 11 times faster.

The worst question has two ranges. Its plan broadcasts the 970,000 inner rows of the window's edge days, estimated at 417,000, and every worker joins them with
its share of 2 million outer rows, which have only 19,000 distinct keys. That join takes 1.9 of 2.3 core-seconds. Aggregating either side first was not tried.

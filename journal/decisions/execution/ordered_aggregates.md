# Percentiles and ordered aggregates

## Problem

The median cost per lane failed with 53200 at 2 TB: the busiest lane has 40% of the rows, and all of them had to fit in one worker's memory.

## Options

On 64 shards in two local processes, with 7 million rows. The machine was too busy to compare times, so the table gives the plan's estimated cost,
and the rows of the busiest receiver over the mean.

| Option | Estimate, ms | Skew |
|---|---|---|
| Send all rows by key, and sort a large group on disk | 193 | 26.0 |
| Count by key and value, then a weighted percentile | 75 | Not recorded |
| Two passes over frequent keys: find the result's bucket, then send only its values (4 keys: 3.3 million rows become 0.1 million) | 80 | 2.8 |

All three exist. The first is the fallback that never fails. The second sends every row before it reduces any, and gains only if values repeat,
so it is offered only where the third does not apply: for `mode`, for text, and without a frequent key.

The third lost at first, because the estimate of a union restored the key's skew from the table's statistics. The rule now sets that estimate.

## On one worker

Sorting by group took as long as the previous per-group sort (111 ns a row). Quickselect brought a median per lane from 238 to 215 ms on 2.5 million rows
(DuckDB: 167): buffering the rows costs more than selecting. A percentile of intervals went from 4,988 to 371 ms, mostly through
[primitive intervals](numeric_and_interval_kernels.md), which also gives the method.

## On an index

An index did not help the median, because the rows of a spread key are on all shards. `SplitAggregateAtSpreadKeys` finishes the other keys in place.
These are the optimizer's estimates for 35 million rows on 64 nodes, with 32 spread keys:

| Plan for the spread keys | Rows exchanged, millions | Cost, ms |
|---|---|---|
| No split: two passes for 3 keys, and all other rows by hash | 20 | 982 |
| All their rows by hash | 19 | 3,413 |
| Two passes for all 32. For most, a worker has about as many buckets as rows. | 2 | Above the first |
| Two passes for 3, and the other 29 by hash (chosen) | 4 | 746 |

The last lost until an `IN` list without the most frequent key no longer inherited its frequency. The fraction, a constant column of
8 bytes a row, is now appended after the exchange.

Quickselect skips the weights of a group if all are 1. A first version inferred that from their sum, which `FrequentKeyTest` refuted: under `FILTER`, a weight can be 0.

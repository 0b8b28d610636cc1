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

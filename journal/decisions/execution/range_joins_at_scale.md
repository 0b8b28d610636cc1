# Range joins on 64 workers

## Problem

On 64 one-core machines at 5 million shipments a day, q02 took 12 core-seconds in operators, 10,879 round trips, 167 MB and 560 ms
when idle; q01, which reads the same month, took 1.7 core-seconds. With 5% of the mix, q02 set the dashboard's p99.

Unless stated, the figures below are process CPU seconds without the JIT compiler, on the same data in 4 local nodes with 64
workers, planned as for 64 nodes. The machine was overloaded (load 60 to 140 on 32 cores), so differences below 15% mean nothing.
q01 took 1.35 to 1.7 s there. Streams are counted from the plan, and bytes are scaled to 64 nodes.

A profile showed no single cause. Binary searches took 30% and reading the prefix sums 8%, both as cache misses. The outer day
crossed the network twice, once on each side of the join, in two exchanges of 4,096 streams.

## Changes

| Change | q02 | q13 |
|---|---|---|
| Start | 8.8 s, 10,900 streams, 167 MB | 9.7 s |
| Self join, searches in order, 4 buckets per worker instead of 16, an array for `IN`, partial top-1 (not measured apart) | 4.9 s, 5,950 streams, 128 MB | 7.0 to 8.8 s |
| The first sort key moves with the row indexes; an exchange batch ends at a new dictionary (92 to 69 MB in the large exchange) | 3.9 s, 105 MB | 5.9 s |
| Top-1 drops rows that a later one of the batch precedes | | 5.7 s |
| `bounded_average` instead of the self join | 2.9 to 3.1 s, 4,800 streams, 75 MB | |

Reading the newest segments first gains little for q13's seven days (5.7 s). On one node at a million a day, it took q13 without
its date bound from 2.6 to 1.5 s, and the average of the previous ten from 6.2 to 3.2 s.

## Limits of an average

Deciding outer rows early is not enough: the inner rows must stay on their shards too. A key with n rows a day and u undecided rows
leaves up to 128 u partial aggregates on 64 shards, so collapsing gains only if far fewer than 1 row in 64 is undecided.

| Source of the limits | Undecided rows | Verdict |
|---|---|---|
| Minimum and maximum of the edge rows | 5% to 10% (calculated) | No inner row collapses |
| Sum of their positive and negative deviations | 1.7% (calculated) | Hardly any collapses |
| Totals per key and time cell | Any fraction | A cell costs a row per shard, so only keys above about 1,000 rows a day gain. Needs frequent keys from statistics. Not built. |
| Extremes of the prefix sums of deviations, per shard in stored order | 30,691 of 5 million (measured) | Chosen. The extremes grow with the square root of n, so frequent keys get tight limits without cells or statistics. |

The 10 million edge rows collapse to 1.4 million. The estimate of the undecided fraction, 0.2 times the edge rows per common
row, is fitted to this one case.

On one node at a million a day, the form took 0.3 to 0.7 s of operator time against 0.8 to 1.2 s for the self join, and won with
windows of 7 and 3 days too. Keyed by carrier the two tie. Keyed by customer, where most keys have one edge row per shard, it lost:
1.4 to 2.2 s against 1.2 to 1.5 s, and the cost model picks it by 4%.

## On 192 machines

Both forms ran on 2 TB, on 192 one-core machines, alternately and after 280 runs of warm-up. CPU is operator time.

| Form | Idle | Streams, MB | Alone at 400 a minute: p50, p99, CPU |
|---|---|---|---|
| Self join | 336 ms, 6.1 s | 6,017, 100 | 779 ms, 1,736 ms, 8.6 s; 644 ms, 1,140 ms, 8.2 s |
| `bounded_average` | 399 ms, 3.7 s | 4,063, 65 | 847 ms, 1,708 ms, 5.3 s; 1,041 ms, 3,565 ms, 5.7 s |

The limits save a third of the CPU but are slower: they add three stages, and those on 10 workers queue. Some of those runs were
also planned again. q02's own p99 is the figure that misses its target, so the self join stays the choice at that size. Before its
code was compiled, the bounded form took 787 ms and 6.8 s.

The cost model makes that choice for a wrong reason. It gives the collapsed rows the table's frequent key, 40%, where the busiest
of 10 workers really gets 15%. With that estimate corrected it chose the slower form (1,191 against 1,403), so the correction was
left out. It should come with a higher cost for serial narrow stages.

## Failures

- The first version broadcast all undecided bounds. Comparing the average with a constant equal to the frequent lane's mean left 2
  million rows undecided, and the query failed with 53200. The broadcast is now limited; past the limit no row collapses, and that
  query costs the same as the self join (5.0 to 7.8 s against 5.5 to 8.5 s).
- Joining the totals before the range join was meant to put the undecided rows on 10 workers before their broadcast. The search
  then moved all edge rows to those workers. A relay through a few workers is now costed instead.
- A cursor per key in `RangeCollapse` replaced batched binary searches. It is simpler, but gained nothing measurable.
- A partial top-1 with a table that fits the cache, and that passes other keys through, saved 1.9 s in that operator. It sent 13.1
  million rows instead of 9.3, and q13 took 6.6 s instead of 5.9. Removed.

## One key larger than memory

Block nested loops over the key would be quadratic, and carrying state from chunk to chunk needs separate code for each window
function and frame. Instead the sorted rows are pages of a spill file with random access, and the ordinary code runs on them.
Aggregates merge from one tree of states per page and one over the pages. With 5 million rows and a limit of 32 MB, a `lag` with a
sliding sum took 3.2 s instead of 0.8 s, and an as-of join on three keys 4.0 s instead of 1.5 s. The peaks were 33 and 34 MB instead
of 680 and 536 MB.

## Open

- q02 still costs twice as much as q01. The partial aggregates of infrequent keys dominate: the common rows, the deviations and the
  collapsed rows each send one to three million rows.
- q13 moves 9.3 million candidates, one for each customer and shard.
- The self join's busiest worker gets 1.7 times the mean, because the buckets of frequent keys are placed by hash.
- An unbounded lookup cannot stop early while one outer row has no predecessor.
- From 100,000 to 1,000,000 shipments a day, q10 grows 13 to 21-fold, from 8 ms. The cause was not profiled.
- Three ranges, a range under `GROUP BY`, and `LIMIT n > 1` or a percentile with `<>` still test every pair of a key.

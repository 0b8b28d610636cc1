# Estimates for rows that no analysis has seen

## Problem

A table was analyzed again after 10% of its rows had changed, which is months of a long history. A range above the histogram kept the rows of one value.
So q02 on the newest day joined on the coordinator, and set the dashboard's p99 under the live load. A band join over 80,000 new rows compared all pairs.
Planning all templates for a day after the statistics showed more: q02, q03, q10 and q11 changed their plans.

## Options

| Option | Result |
|---|---|
| Analyze more often | Not built. Each analysis discards every cached plan. And a key that fills one day of a long history is still rare in the whole table, so a fresh analysis misses it too. |
| Send the ranges of each commit to all nodes | Not built. The metadata leader's work would grow with commits times nodes. |
| Extrapolate the histogram | Chosen as the first layer. It needs no communication, so it also covers uncommitted rows. By itself it gives all templates their usual plans up to five days ahead. It knows nothing of a burst or a new key. |
| Summarize the rows whose version is newer than the analysis | The first design, and a wrong guess: compaction sets versions below the horizon to 0. |
| Summarize the rows above the sort key's maximum | Not built. It misses a new tenant under a key that does not ascend. |
| Summarize the segments whose ids are newer than the analysis | Chosen as the second layer. Ids are equal on all replicas, and the statistics store one for each shard, so a new leader continues without other state. |
| Lower the replanning limit | Chosen as the third layer, only for scans below a join with a residual condition. A correction applies to a query's shape for ten minutes, so a lower limit everywhere would let one large customer change the plans of all. |

## Lower bounds, not a second stratum

Compaction merges older rows into new segments. In tables with less than one full segment on a shard, the "new" rows are soon the whole table. So they cannot be added to
the analyzed rows. But they are a subset of the table, and any count in them is a lower bound. It replaces an estimate only if it is twice as high, which keeps plans stable.

Filters are evaluated on the subset's sample, not on its histograms. The estimators' floors would have claimed a share of the subset for every old key and day. The sample also
sees correlations, such as a new tenant on a new day.

A first version looked only for keys that were frequent in the whole subset. It estimated 8 million pairs for 900 million, on a table so small that the subset was probably all of it.
Keys are now counted among the sampled rows that pass the filter.

An open range first grew with its distance from the histogram up to 25% of the table, which made 11 days of `ship_date > ` a date five months ahead. It now stops at 2%.

## Measurements

`bench/measure_stale_statistics.py` on three one-core nodes with 12 shards, on three cores that other work also used. Each cell has the medians of seven executions
in two runs. The new build had the first two layers. Under this contention equal runs differ up to fourfold in CPU time, so compare bytes and timeouts.

| Query on unanalyzed rows | 0.3.1, at once | New, at once | New, 10 s later | New, after `ANALYZE` |
|---|---|---|---|---|
| q02, 200,000 new rows after 7 million: MB sent | 2.60, 2.59 | 0.62, 0.62 | 0.62, 0.62 | 0.62, 0.61 |
| The same: CPU ms | 140, 563 | 122, 229 | 78, 165 | 71, 173 |
| Band join, 80,000 new rows after a million: ms | Over 8,000 | 36, 80 | 26, 64 | 18, 39 |
| The same, with an equality on a new key | Over 8,000 | 40, **over 8,000** | 28, 68 | 19, 41 |
| The same, for a new tenant | Over 8,000 | 30, 46 | 20, 49 | 20, 42 |

The third layer by itself: a band join of 30,000 uncommitted rows, estimated at one, compared all pairs in 6.8 s. It now restarts as a range join.

**Cost.** On the same cluster, one minute of 2,500 inserts and 1,250 updates a second into 7 million rows published statistics three times, after 4, 9 and 23 s.
The nodes used 98.7 core-seconds, against 92.6 with 0.3.1 (one run each, a third of it JIT compilation). The threads that collect statistics were not among the 21 busiest groups, so they used under 0.5 s.

**The charging load** (one node, two cores, 40,000 sessions a day, one run each) had equal answers. Its medians were 16.7 against 15.9 ms for the portal, and 51 against 47 ms for the dashboard.
Batches of changes overloaded both builds at 125 to 150 rows a second, so this shows only that no large regression occurred.

## Open

A key that becomes frequent is unknown until the next refresh, which takes seconds, or until its transaction commits. A band join with an equality on it is quadratic meanwhile: the timeout above.
A lower limit for the rows of one key was tried, and did not help, because the plan gathers its inputs, and only hash exchanges count keys.
The hash join should detect a long chain of one key itself.

No run had more than three nodes, or a leader change during a refresh.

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


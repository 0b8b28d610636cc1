# The cache under a stream of changes

## Problem

One delete discarded a cached partial aggregate, and a digest read all deleted rows of a segment again. Under the live load, a dashboard query took 70 core-ms with the cache and 56 without.
Equal queries that arrived together all computed their result. All figures are indicative: one node on four cores of a busy machine.

## Partial aggregates

[Corrected summaries](../storage/corrected_summaries.md) serve only the clustering key. For other groupings, an entry now names the deleted rows that it excludes, and a reader subtracts the groups of the difference.
`count(*)` and `avg` by a text column of 10 million rows, in core-ms, three runs, the first with a cold JVM:

| Deletes between queries | Cache off | Before | Corrected |
|---|---|---|---|
| 10 | 86-102 | 32, 17, 16 | 26, 7.5, 5.5 |
| 1,000 | 90-119 | 118, 112, 110 | 18, 14, 9.3 |

A correction merges and encodes all groups, so it applies only to entries with few of them. It does not speed up the freight mix, whose groupings have summaries or many groups.

| Case | Treatment |
|---|---|
| A group loses its last row, or a sum its last value | Entries hold those counts |
| `min` and `max` | The entry is computed again if a deleted row equals one |
| Floating-point sums | Not corrected: after 2^1000 or NaN is deleted, subtraction cannot restore the rest |
| Sums and keys of unconstrained `numeric` | Not corrected: the result could keep the scale of a deleted row |

## Subplans that cannot hit

The directory sampled a changing subplan once in eight requests, but learnt that for each fingerprint anew, and constants have a long tail. It now suspends all queries on the same tables and columns, for a time
proportional to the cost of the last check, and tells the coordinators, which then skip the analysis and the lookup too.

| Option | Result |
|---|---|
| Give up a digest if the scan has a young small segment | Not built: every bulk load would disable the cache for a while |
| Each coordinator counts its misses | Built first. Checks were then 4% of the operators' samples on one node. Among 200 coordinators, each would need minutes to see eight misses. |
| The directory counts them (chosen) | The same on one node by construction; not timed on several |

The costs: after the writes end, the cache resumes only with the next checks, up to 20 s apart. A query on unchanged old days is suspended with those on changing days.

## Sharing running subplans

A query announces the subplans that it records in a one-way message, and the directory delays other lookups of them until its report. The waiters then check the result at their own snapshots, as for any cached result.
So sharing adds no round trip, and no way to a stale answer. A failed recording leaves no result, and the waiters compute their own.

Sixteen equal queries of about 110 core-ms, within 0 to 64 ms, after one earlier execution; their total core-ms in six runs:

| | |
|---|---|
| Before | 942-1,457 |
| Wait for announced recordings (chosen) | 157-522 |
| Also wait for those that the directory expects at a lookup (the commit "Let equal subplans wait from the first lookup on") | 116-275 |

The last delays grants on a guess, and every path that abandons a lookup must release the waiters. It was built after a wrong inference: a first measurement showed no sharing at all, which seemed due to slow checks.
In fact the query read the same columns as the preceding test of changes, and was suspended.

Not shared: the very first execution of a subplan, recordings that take over 1 s, and queries whose snapshots differ in the rows that they read, as nearly all do under the live load.

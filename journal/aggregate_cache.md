# The cache of partial aggregates

## Problem

Dashboards aggregate the same 7 or 30 days again and again, while about 25 rows a second of the last week are updated.
Times below are CPU ms on 45 million shipments, one node with 8 shards, on a heavily loaded machine.

## Keys instead of invalidation

A key holds the segment, the positions of its visible deletes, and the filter's ranges cut to the segment's minimum and
maximum. A segment inside a window therefore has no range in its key, and serves every window that covers it. Nothing is
ever invalidated, and old snapshots and a transaction's own deletes need no special case.

Entries are result rows, merged by the same aggregates that the planner uses after an exchange. Caching accumulator
states was considered; it would merge through one virtual call per group.

## What was tried

| Version | q01 | q05 | q06 | q07 |
|---|---|---|---|---|
| Cache off | 517 | 58 | 317 | 505 |
| An entry per segment and one for all segments without deletes (commit 8d8eff5), no writes | 55 | 26 | 120 | 470 |
| The same, first execution, including JIT compilation | 1,301 | 225 | 887 | 1,216 |

Under writes at only 400 queries a minute, that version gained nothing on q06 and q07, and q05 took 137 against 103.
Each recent segment changed about every two seconds, so most requests were misses, and a miss aggregates, copies and then
merges. Merging also costs nearly as much as scanning when a group has only three or four rows in a segment, as in q07.

Two changes followed, and were measured only together:

- An entry for segments with deletes is built on its second request.
- With more than one group per 8 rows, there are no entries per segment, only two per shard.

| Second version, no writes, two alternating rounds | q01 | q05 | q06 | q07 |
|---|---|---|---|---|
| Cache off | 435, 246 | 55, 42 | 358, 392 | 901, 636 |
| Cache on | 57, 33 | 18, 12 | 81, 78 | 159, 158 |

## Not covered

q03 aggregates above a join, so nothing of it is cached, and q02 spends most of its time on the two edge days. Subtracting
newly deleted rows from a cached sum would keep entries alive under updates, but does not work for `min`, `max` or
`DISTINCT`, and was not built.

# The cache

## Problem

Dashboards aggregate the same 7 or 30 days again and again, while 35 statements a second insert into the last day and 25 update
the delivery of a shipment from the last three. The target of 12,000 queries a minute allows 0.16 core-seconds a query on 32
cores. The first cache, of partial aggregates per segment, saved about 20% of 0.25, and none of the exchanges.

Unless stated, times are CPU ms on 45 million shipments, on a heavily loaded machine.

## Partial aggregates: keys instead of invalidation

A key holds the segments, the positions of their visible deletes, and the filter's ranges cut to each segment's minimum and
maximum. Nothing is ever invalidated, and old snapshots need no special case. Entries are result rows, merged by the same
aggregates that the planner uses after an exchange; accumulator states would merge through one virtual call per group.

| Version, without writes | q01 | q05 | q06 | q07 |
|---|---|---|---|---|
| Cache off | 517 | 58 | 317 | 505 |
| An entry per segment and one for all segments without deletes (8d8eff5) | 55 | 26 | 120 | 470 |
| Entries with deletes on their second request, and none per segment above one group per 8 rows | 57, 33 | 18, 12 | 81, 78 | 159, 158 |

Under writes, 8d8eff5 gained nothing on q06 and q07: each recent segment changed every two seconds, and a miss aggregates,
copies and then merges. That is why entries are built on the second request.

With one entry for all of a shard's unchanged segments, any merge in a history of thousands of segments would recompute the whole
shard. Runs that end where a hash of the segment id says so confine that to one run.

q03 filters by a semi join below its aggregation, so nothing of it was cached. Moving the aggregation below the join was
measured on the last day, where writes prevent a cached subplan:

| q03, alternating with the cache off | Cache on | Cache off |
|---|---|---|
| Aggregation moved; cached and new groups merged | 195 | 244 |
| Not merged, since the join drops seven groups in eight | 116 | 252 |

## Subplan results

Even free scans leave the exchanges, which are most of the cost on many machines. So results must be reused above them. The
question is how to know that a result is still right.

| Option | Why not, or why |
|---|---|
| The table's version | Changes 100 times a second |
| The segments and their delete marks | An update of `delivered_at` would invalidate every window over the last three days, which half of all queries read |
| The changes since the entry's version | Exact, but compaction erases versions below the horizon within seconds, so it needs a change log on the write path |
| A digest of the scanned rows (chosen) | The delete and the insert of such an update cancel out, and the digest is equal on all replicas |

Hashing all rows would double the cost of a cold query, so large segments count by identity, minus their deleted rows.

The check is a round of its own. Checking during the execution would save that round, but no row or error could be returned before
all workers had checked, and a failed check would waste the attempt. With 192 coordinators, each sees a query too rarely to cache
by itself, hence one directory per query shape. Results stay on their workers, because q02's has a million rows.

On a quiet machine with 32 cores (b7268b0, three runs), the mix took 0.069 to 0.071 core-seconds a query at 12,000 a minute, with
a p99 of 118 to 163 ms. Uncached, it took 0.21 to 0.24 at saturation. Before, the p99 at that rate was 13 to 17 s.

What remains is work on rows that really change. In a profile at 1,800 a minute before the change to q03, q03 was 30% of the
mix, and q02 on the last day 16%. q04 and q09 read all invoices under a runtime filter, so every insert changes their digest.

### A wrong guess about busy nodes

The first version refused the holders of a result if one of their nodes was much busier than the median. On 192 nodes (1450ce1)
the cache cut q01 from 2.6 to 0.82 core-seconds at 2,000 a minute, but only to 1.78 at 6,000, where 3,600 a minute were
answered. At saturation some node among 64 is nearly always that busy, and each miss adds load. That rule and a timeout of the
lookup were removed together; the cause was inferred from the code, and not isolated. Afterwards (ecb6deb) q01 took 0.85 at
6,000 a minute, and about 5,000 were answered. The target of 12,000 is out of reach there: it allows 0.5 core-seconds a query,
and the one query in ten that reads an old day, which nothing has cached, takes about 0.3 of that.

### Checks

`SubplanCacheTest` compares the cache on and off under random writes, compaction, old snapshots and a restart. In two further runs:

- All 14 templates under 100 writes a second: 476 answers, 367 of them with a cached subplan, all equal to the uncached ones.
- `SqlLogicTest` and `RandomQueryTest` passed on a build that ran each query three to five times and cached a random quarter of
  the subtrees of every plan, with 44,981 hits.

## No plan cache

Planning took 3 to 25 ms on one-core nodes, for queries of 180 to 12,000 CPU ms. On one machine with the cache on, it was 4.6% of
a node's CPU samples. Constants differ between executions and decide the plan, so a plan cache would save only part of that.

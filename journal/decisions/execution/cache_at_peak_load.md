# The cache at 12,000 queries a minute

## Problem

At 2 TB, 4% of 12,000 queries a minute were refused. The guess was that 192 cores were exhausted. The nodes' CPU logs of that run say otherwise.

| Node | Busy |
|---|---|
| Median data node | 67%, of which 30 points ran tasks and sessions |
| The six busiest data nodes | 90% to 96%, with 13 to 30 points of steal time |
| The shared scheduler's node | 89% |
| Planning nodes | 55% to 79%, of which 15 to 21 points planned |

The slots held the queries that end in 0.5 s. A wide query waits for its slowest node, so it probably took that long while most nodes had idle time.

## What misses

| Queries | Share | Why |
|---|---|---|
| The last day | About a quarter | Every insert changes it. Subplans over earlier days hit |
| A day of the whole history | 10% | Never repeated |
| q01, q02 | 25% | The factor is new, so only the part below it hits: 0.41 and 1.5 core-seconds, against 0.51 and 2.2 |
| q04, q09 | 20% | Their digest covers all invoices, because runtime filters do not narrow it |

A cached answer still costs one request to the scheduler and one check on each shard. On six local nodes it took 2 to 9 ms of CPU time, against 24 to
109 ms for the same templates on the last day. Partial hits pay for that check too, and must run on the nodes that hold the result.

## Changes

| Change | Reason |
|---|---|
| The shared scheduler's slots hold 1 s of queries, and its queue 0.5 s | The sum, and so the latency under overload, stays the same |
| An expected answer is a light query, and looks up nothing else | It waited behind the misses, made partial hits of its shape seem light, and ran its check on the holders of a subplan that it did not read |
| A rejected subplan is not checked | q09 gathers 495 kB of lanes, which is too large to cache, so each q09 made 64 requests for it in vain |
| A partial hit takes the copy whose slowest node would finish first | The most similar copy could contain a saturated node |

On `74281d7` at 2 TB, 12,000 queries a minute had a dashboard p50 of 159 ms and a p99 of 647 ms, and none was refused (one run). No change was measured
alone, and that build also cut the uncached mix to 0.40 core-seconds, which may suffice by itself.

Not built: a check within the execution, which would save 128 messages of
a partial hit, and digests narrowed by runtime filters, which would save an estimated 0.03 core-seconds a query.

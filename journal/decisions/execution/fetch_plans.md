# Queries about a few keys

## Problem

A portal query reads a few hundred rows, but took 16 core-ms of node CPU (21 to 27 at the full size). One unrestricted scan made a plan run on all workers,
runtime filters stopped at exchanges, and each execution was bound, rewritten and searched. Planning was 22% of the samples, and worker tasks 34%. p01 made up to 45 round trips.

All figures are single runs on five cores of a busy machine, with the driver on the same cores. They count the node processes without the JIT compiler's threads.

## Roofline

These are estimates for one query on still data, at 83,000 rows per shard and day.

| Part | µs |
|---|---|
| Socket read and write, wake-ups | 40 |
| Snapshot, shared by concurrent statements | 30 to 150 |
| Filling the plan, creating 10 to 15 operators | 60 |
| 30 segments of one key, at 5 µs a block | 150 |
| p02's spread lanes: 360 summaries at 2 µs, in at most a fifth of the queries | 150 |
| The largest customers: 1.7 million rows at 3 ns, in about 2% of the queries | 100 |
| Total | About 600 |

## Options

| Option | Assessment |
|---|---|
| Start a worker's fragment when its first keys arrive | Keeps a thread and streams for each worker, and idle nodes must still learn that no keys come. Not built |
| Let filters pass gathers in the memo | The memo picks each group's index before it knows the filters above. Not built |
| **A separate top-down search that passes key counts to the scans** | 14 to 32 groups for the portal templates. It does not reorder joins |
| Substitute constants in a finished plan | Wrong, as [before](../optimizer/plan_cache.md) |
| **Bind with placeholders, and cache by text** | Right by construction. It needed one rewrite: an outer column that equals a placeholder is replaced by it. Dates stay in the key, because the customer index is partial |

## Results

| Setup | Queries a second | Core-ms each |
|---|---|---|
| Before: 3 nodes, 12 shards, 400,000 shipments a day | 100 | 16.1 |
| Fetch plans, their reuse, and cached summaries | 300 | 4.3 |
| The same | 1,200 | 2.4 |
| 12 nodes of 2 declared cores, 64 shards, 250,000 a day, with fetch requests; after 7 and 10 minutes | 300 | 14.4, 12.2 |

The rates differ, and idle work is included: 0.66 cores on the 12 nodes, or 2.2 ms a query. The changes were not timed one by one. By the profiles, binding and planning fell from 3.5 ms
to 0.35 ms a query, and printing the plan for the query log, which is now deferred, took 0.15 ms.

On one node with a million shipments a day, 8,000 changed rows a second and 300 portal queries, the operators of a portal query took 3.5 ms, and p02 8.9.

The goal for 12 nodes, 1.5 times the cost on 3, is missed by a factor of two. With 64 shards an index spreads every key above 0.1% of the rows, so many executions of p01 and p02
visit 64 shards and their 30 segments each. Each of the 12 JVMs had also run only some 10,000 queries. Codecs took 11% and the network threads about 15%; interning the table descriptors of scans, and the timeouts below, came later.

## What failed

- Handing a fetch's remaining shards to parallel workers after 15 ms. Permit time is wall time, so on contended cores the handoff added load: worker tasks were 21% of the samples. It now needs a slow first shard and an idle core.
- Fixed timeouts of fetch requests that included the wait for a permit. On 12 cold nodes, queries fell back to gathers, with up to 58 round trips. The limit now starts with the permit, and the caller's timeout follows the mean latency.

## Overload

Offered 900 or 3,000 portal queries a second, that node answered roughly 650, and kept all 8,000 changed rows a second, with no write refused. But nearly all of the excess waited in the driver's pool of 130 connections,
which cannot make the node's queue longer than about 0.2 s. A limit low enough to refuse there would also fail a closed-loop client that merely has many connections, so it stays at 0.5 s.

## Next

- Spread a key over only as many shards as its share needs.
- Send the bound of a limit, found on the local shards, with the fetch requests.
- Cache a fetch's operators on the other node. Its two or three plan nodes are still encoded for each request.
- Reorder inner joins, and look rows up by primary key when an index lacks a column.

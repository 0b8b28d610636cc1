# Subscriptions

## Problem

Shipments are written in PostgreSQL, and each user needed a loader to keep Convoy current. A loader that commits rows and its position apart repeats or loses changes.

## Decision

- **The position is a catalog entry** that each commit requires and replaces. It needed no new log entry. A commit that changes only positions keeps the catalog version, or ten commits a second would empty every plan cache.
- **A fencing token rises with each start.** That also settles an unknown commit: it either precedes the new token, or fails. The metadata leader's assignment is therefore only a hint.
- **One copy procedure.** A temporary slot exports a snapshot at LSN L. One transaction streams the intact tables up to L, and replaces the others. That is the first copy, a refresh, and the answer to each schema change with an uncertain effect.
  The subscriber never creates the permanent slot, so it cannot hide a gap.
- **Changes are reduced by key** for 100 to 300 ms, and written with one lookup.

## Alternatives

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| The position in a table | Each commit would write a further shard, and a lost shard would lose it. |
| A worker for each new table, as in PostgreSQL | Tables would be at different LSNs. The price of ours is that streaming pauses during a copy. |
| Hidden tables, copied in many commits | The source's snapshot ends with its connection, so no other node could resume. |
| Waiting by a function | It would hold a CPU permit that the subscriber needs. |
| Protocol 2 | Its transactions interleave and abort. Version 1 applied an update of 3 million rows in 40 s, on three nodes of 1 GB and one core. |

## What failed

- The source's catalog was first read once a second. With `publish_via_partition_root`, truncating a partition sends nothing, and `SubscriptionTest` read its rows at a later LSN. Now a fingerprint of the catalog is read before each commit.
- Unchanged TOAST values were first read with the row ids, and counted as 32 kB each. A batch could then hold any amount. A second lookup now streams them.
- In the benchmark, 16 connections with multi-row upserts deadlocked the source at 20,000 shipments a day: 608 of 700 transactions failed.

## Figures

One run of `bench/measure_subscription.py` on a shared machine: 900,000 shipments, the freight indexes, two cores for the subscriber, and 10,000 rows a second.
Convoy had one replica. PostgreSQL 15 had only 128 MB of shared buffers.

| Subscriber | Copy | Lag p50 | Lag p99 | Backlog, rows a second |
|---|---|---|---|---|
| Convoy, with queries | 9.0 s | 136 ms | 495 ms | 85,089 |
| PostgreSQL, without | 13.0 s | 15 ms | 35 ms | 27,764 |

# Planning on nodes without shards

## Problem

At 2 TB with both indexes (4a9af8d, 192 one-core data nodes, 2,000 queries a minute), `convoy.query_log` showed that planning was the
largest part of many slow dashboard queries. A data node plans one query in six seconds, and a q02 every two minutes. On one such node,
nine `EXPLAIN`s of q02 with different days took 101, 33, 23, 17, 27, 21, 17, 18 and 14 ms: the cost is cold code, not the search.
Profiles showed no hot method. ZGC's method entry barriers, which every collection rearms, had half as many samples as the optimizer.

## Options

| Option | Result |
|---|---|
| A plan cache per node, by exact constants | Built before this. q01 and q02 have a random factor, so they never hit |
| A cache by shape | Not built: the optimizer derives filters and prunes from constants, so substituting them can change answers |
| A smaller search | It would help q02 (160 groups), but q01 has 37 groups and a p95 of 72 ms |
| Clients connect to dedicated gateways | Needs more machines |
| **Data nodes send the bound plan to a metadata follower or a gateway** | Chosen. Each of four followers plans eight queries a second, with 4% to 6% of its core |

The request carries the tables and indexes of the query's snapshot, so the other node supplies only statistics and cannot change an answer.

| `planning_ms`, p50 / p95, parsing and binding included | Local (4a9af8d) | Remote (e8a7cf7) |
|---|---|---|
| q02 | 126 / 348 | 55 / 146 |
| q03 and q14 | 44 / 155 | 22 / 122 |
| q06 | 43 / 139 | 12 / 52 |
| q01 | 21 / 72 | 26 / 109 |
| All queries about recent days | 27 / 134 | 18 / 92 |

Each column is one sample of about a minute, in the second or third minute after a restart, and the builds differ in other ways.
The expectation was a p95 near 25 ms. That was wrong: parsing and binding stay on the cold node, the followers are 40% busy with Raft, and
q01 lost. Dashboard p99 in those minutes was 447 ms before and 428 to 436 ms after, which is within the noise; q02's median fell from
312 to 254 ms. No run isolated this change.

## Sending the text instead

The snapshot (p50 / p95: 5 / 15 ms), planning (18 / 92) and admission (4 / 13) were serial, and the cold node still bound the query and encoded
the result. The request now holds only the text, the parameters and the settings, and leaves before the snapshot is read. The reply names the
relations that the query reads, for the privilege check, and a digest of the planner's schema, which must equal that of the snapshot. A version
would also change with statistics and with the temporary tables of other sessions.

Replies are [cached](plan_cache.md) by text. The binder folds `now()` and `'today'` into constants, so the first attempt runs in a context whose clock
raises an exception, and only a reply from that attempt is cached. Binding at two times and comparing would be wrong for `now() BETWEEN a AND b`.

Admission still follows planning. It needs the plan's shape and fingerprints, and an early grant would hold a slot and choose replicas too soon.

# The 2 TB acceptance run with indexes

[The manual](../../../docs/performance.md#many-machines) has the setup, and [a later entry](second_acceptance.md) the next acceptance. This one had a p99 of 486, 427 and 466 ms, on `e8a7cf7`,
`18f4057` and `f6278b5`; its other figures are in `docs/performance.md` at e979051c. The data was loaded once, by `4b7d926`, and every later build opened it. Each row is one run, so
differences between builds are not isolated from differences in warm-up.

## Runs before the acceptance

All have 100 writes a second. Times are the dashboard's, in milliseconds.

| Build | Run | p50 | p99 |
|---|---|---|---|
| `4b7d926`, lane index only | 2,000 a minute, the first minute after the load. C2's priority was lowered manually during the warm-up | 220 | 932 |
| | The next 45 s | 180 | 715 |
| `4a9af8d`, both indexes | The first 40 s after a restart | 199 | 1,156 |
| | The next run | 145 | 447 |
| | Straggler policy `wait` | 143 | 704 |
| | Later: `retry`, twice | 116, 120 | 339, 424 |
| | `hedge`, twice | 111, 118 | 355, 334 |
| | Indexes off, `hedge`, first use of those plans; 6 queries refused | 572 | 5,054 |
| | Indexes off, `retry` | 347 | 1,355 |
| | Indexes off, `hedge` | 353 | 2,357 |
| | 6,000 a minute | 315 | 2,493 |
| | 6,000 a minute with the cache | 237 | 1,186 |
| | 12,000 a minute with the cache | | 23% refused |
| | A rehearsal of the faults, 100 s; 1 query failed | | 755 |
| `e8a7cf7` | 8,000 a minute with the cache | 340 | 1,318 |

**Hedging lost.** With indexes it was within the noise of `retry`, and without them it raised p99 above the requirement. The likely cause is that
a hedge made all coordinators avoid the slow node, which overloaded its two peers. `6e51e98` changed that and made `retry` the default.
Hedging was not measured again. Planning was the largest part of the remaining tail, which led to [remote planning](../optimizer/remote_planning.md).

## Remarks on the final runs

- Run 2 began 349 s after the restart. One node was not ready when it was polled at 300 s, and was not polled again.
- The busiest node was the same machine in runs 1 and 2, at 63% and 48% against means of 33% and 31%. These figures include steal time.
- During the fault run, a shard leader's machine stalled for about 20 s, with 40% steal time. In that 10-second window, 20 writes took over 3 s or failed.
- For a few seconds after its election, the new metadata leader showed many healthy nodes as `down`.
- The replaced node copied its 6.6 GB at 22 MB/s, at the first attempt.
- Without indexes and with one node down, the p99 of q04, q05, q08 and q09 was 446, 822, 560 and 736 ms, against a target of 400. A query
  then needs up to 6,018 round trips, because [two-level exchanges were not built](../cluster/cold_start.md#estimated-and-not-built).
- "Indexes off" is `convoy.enable_indexes = off`: writes still maintained them. No run without indexes directly followed a restart.

## Variations of the dashboard questions

Each ran once with and once without indexes, on `18f4057`, with one node down and no other load. It was the first use of these
operators on the nodes, so the code was partly uncompiled. Both answers to each question were equal.

| Core-seconds | With indexes (target: 5) | Without |
|---|---|---|
| Average of the customer | 1.5 | 15.9 |
| Average of the lane and carrier | 4.3 | 21.2 |
| A week of outer days | 2.2 | 11.1 |
| Cost per kilogram | **92.2** | 39.3 |
| Transit interval | **12.5** | 14.1 |
| Median | **12.2** | 13.0 |
| Carriers with disputes | 1.0 | 0.9 |

Three consecutive runs with indexes on `f6278b5` took 92, 42 and 32 core-seconds for the cost per kilogram, 13, 9.5 and 6.0 for the interval,
and 13, 9.6 and 7.2 for the median. For the cost per kilogram, the round trips are the same with and without indexes, so its plan probably uses none.

# The second 2 TB acceptance with indexes

[The manual](../../../docs/performance.md#many-machines) has the setup and the results, and [another entry](../execution/slowest_worker.md) the experiments before them. The data was
loaded once, by 356ad13a. These are the figures that the manual omits. Each is one run.

## Before the acceptance

| Build | Run | Dashboard p50 / p99, ms |
|---|---|---|
| 356ad13a | Indexes unused, from 6 s after the load's end | 534 / 2,779 |
| | The next 100 s, with indexes | 106 / 315 |
| 74281d7a | The 90 s after a restart | 89 / 272 |
| | 12,000 a minute with the cache, after 15 s that filled it | 159 / 647 |
| | The metadata leader killed and restarted, a pause, and a restart by SIGTERM; no query failed | 79 / 492 |

The first row misses the target of 2 s. A new cluster has no queries to replay, and that build had the collector pauses that were removed afterwards. It was not repeated,
because that takes another load. In the last row, the 5 s around the leader's death had a p99 of 758 ms. Of these builds' answers, 84 were checked, and none was wrong.

## Balance

| Busiest data node / mean | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| All CPU time, with steal time | 1.91 | 2.63 | 2.44 |
| Without steal time | 1.56 | 1.50 | 1.56 |
| The second busiest node, without steal time | 1.29 | 1.30 | 1.33 |
| Query threads | 1.60 | 1.49 | 1.50 |

In run 1, the busiest node without steal time was a slow machine that used less query CPU than the mean: replication, the compiler and the network took longer there.
Query threads are uneven on purpose, because the scheduler prefers fast machines.

## Without indexes

The indexes were dropped before the last restart. With one node down, q04, q05, q08 and q09 had a p99 of 350, 636, 674 and 530 ms, against a target of 400. Write p99 was
158 and 178 ms, so the indexes did not raise it. In the 90 s after the restart, q02's own p99 was 2.1 s.

## Variations of the dashboard questions

Two consecutive runs on abb0ae9c, without other queries. All answers to a question were equal. q01 takes 1.5 core-seconds without an index, within the mix.

| Core-seconds | With a matching index (target: 5) | Without | Target without |
|---|---|---|---|
| Average of the customer | 1.1, 0.9 | 9.3, 8.0 | |
| Average of the lane and carrier | 4.1, 3.7 | 14.0, 13.4 | |
| A week of outer days | 2.0, 1.3 | **9.8, 11.8** | 4.5 |
| Cost per kilogram | **7.0, 6.3** (74281d7a, with a third index) | **8.5, 10.0** | 7.5 |
| Transit interval | 4.7, 3.5 | **5.5, 3.5** | 3 |
| Median | 2.2, 1.6 | **5.1**, 2.8 | 4.5 |
| Carriers with disputes | 0.8, 0.7 | 0.8, 0.7 | |

# What the fixes of 0.2.0 cost

Each bug's file names its own cost. This is their sum on the freight benchmark: 1ab9eb4e against e65c3eaa, alternately, on a machine with 32 virtual cores.
Three nodes with 8 cores and 12 GB each held 45 days of 200,000 shipments, without indexes, cache or warm-up. Each run sent 2,000 queries a minute and
100 writes a second for 40 s, after 20 s of the same. A second period of 30 s followed, in which node 1 was killed and started again 8 s later.

| Build | Dashboard p50, p99, ms | Write p50, p99, ms | With the kill: dashboard p99, maximum, ms | Write p99, ms | Failed writes |
|---|---|---|---|---|---|
| 1ab9eb4e | 20.4, 80 | 8.7, 35 | 131, 348 | 36 | 3 |
| e65c3eaa | 18.3, 63 | 9.4, 26 | 155, 456 | 37 | 5 |
| 1ab9eb4e | 17.5, 59 | 8.0, 26 | 89, 259 | 38 | 5 |
| e65c3eaa | 17.9, 60 | 8.4, 26 | 126, 427 | 39 | 4 |
| 1ab9eb4e | 16.3, 62 | 7.8, 27 | 112, 314 | 45 | 3 |
| e65c3eaa | 19.8, 69 | 9.3, 36 | 106, 595 | 50 | 2 |

Two figures are worse in every run. The median write takes 9.3 instead of 8.0 ms, and the slowest query around a kill 456 instead of 314 ms (medians of the runs).
Neither was traced to a fix. The other ranges overlap. No dashboard query failed. Each run had 28 answers and about 6,500 inserts checked; none was wrong.

## Earlier builds

Three runs of 0f919756 had a write p50 of 8.6 to 9.3 ms against 7.8 to 9.8 ms, and a query p50 of 17.2 to 19.2 ms against 16.5 to 21.7 ms. These are the runs of a471b000, also without a kill:

| Build | Load, s | Dashboard p50, ms | Dashboard p99, ms | Core-seconds per query | Write p50, ms | Write p99, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| 1ab9eb4e | 14.4 | 41.0 | 12,794 | 0.144 | 23.8 | 715 | 799 |
| a471b000 | 10.9 | 20.6 | 1,029 | 0.050 | 9.9 | 78 | 495 |
| 1ab9eb4e | 7.3 | 29.2 | 131 | 0.058 | 20.5 | 95 | 308 |
| a471b000 | 7.4 | 24.2 | 94 | 0.057 | 13.9 | 65 | 197 |
| 1ab9eb4e | 7.8 | 21.6 | 76 | 0.047 | 11.7 | 52 | 191 |
| a471b000 | 7.3 | 25.3 | 81 | 0.055 | 13.8 | 48 | 153 |

The host was busy, most of all during the first pair, in which five queries of 1ab9eb4e failed. The differences between the builds are within the range
of the old one, so these runs show no cost, and could not show one below about 20%. Each run had 27 or 28 answers and about 4,200 inserts checked; none was wrong.

## Under faults

1ab9eb4e against 69485311, alternately on a quiet host, with 100,000 shipments a day, for 80 s. Node 1 was killed for 8 s, node 2 paused for 8 s, and node 3 killed and started with an empty disk.

| Build | Dashboard p50, ms | Dashboard p99, ms | Core-seconds per query | Write p50, ms | Write p99, ms | Writes that lost their connection |
|---|---|---|---|---|---|---|
| 1ab9eb4e | 17.4 | 6,810 | 0.034 | 10.0 | 1,392 | 8 |
| 69485311 | 17.9 | 7,525 | 0.032 | 10.5 | 1,153 | 10 |
| 1ab9eb4e | 16.8 | 7,489 | 0.031 | 9.7 | 1,313 | 11 |
| 69485311 | 16.2 | 7,107 | 0.030 | 9.3 | 929 | 7 |
| 1ab9eb4e | 16.2 | 7,473 | 0.030 | 9.8 | 1,093 | 2 |
| 69485311 | 16.0 | 6,931 | 0.031 | 9.0 | 7,249 | 14 |

The p99 of queries is close to the pause, for which the paused node's own clients wait. The last run's p99 of writes has the same size, and was not traced.
No query failed. Each run had 130 to 135 answers and about 7,000 inserts checked; none was wrong.

Availability has one known cost: [five members wait](../../fixes/recovery/restored_disks_K1.md) for a dead one after a crash of all nodes.
The history check on 947e30ea had no violation in 55 faults on five nodes (seeds 270108 and 270109).

## An earlier run of 0.3.1

The manual has the run of `6f8379f8`. This one used the same command, before the last fixes of the Raft log and the lock queues.

| Measure | 0.3.0 | `5ef68ca7` |
|---|---|---|
| Changed rows a second, with any backlog of the warm-up | 37,319, 36,018, 32,270 | 33,598, 34,068, 34,612 |
| Lag p99 in the first fifth of the run | 4,944, 6,599, 1,841 ms | 6,438, 3,742, 2,524 ms |
| Lag p99 in the last fifth | 1,587, 353, 224 ms | 4,606, 210, 228 ms |
| Portal p99 | 78, 32, 26 ms | 38, 27, 25 ms |
| Dashboard p99 | 261, 84, 70 ms | 96, 70, 66 ms |
| All node CPU, for each changed row | 435, 444, 419 µs | 493, 419, 406 µs |

Both builds began every run with a backlog, and the host was busy during the first three runs. The new build **missed the lag limit of 2 s in all three runs**, and 0.3.0 in two. The ranges of their CPU times overlap.

# Where the time goes at full size

The main job at 7b7eba89: 2.1 TB with both indexes, 64 shards with 3 replicas, 192 data nodes and 5 metadata nodes of one core and 4 GiB, three zones, TLS and fsync.
The machines are virtual, differ in speed, and tunnel their traffic through the same core. Each column is one run, on one cluster, without a fault.

## The table

Dashboard queries, in ms. *Typical* is the mean of the queries between the 45th and the 55th percentile, and *slowest* that of the slowest 1%.

| | 2,000 a minute: typical | Slowest | 9,000 a minute: typical | Slowest | 2,000 and the live load: typical | Slowest |
|---|---:|---:|---:|---:|---:|---:|
| **Time in the server** | **62** | **423** | **133** | **546** | **176** | **3,590** |
| Limit | 4.4 | 4.4 | 4.4 | 4.4 | 4.4 | 4.4 |
| Snapshot | 4 | 36 | 6 | 8 | 16 | 12 |
| Planning | 5 | 25 | 7 | 14 | 5 | 11 |
| Admission, and failed attempts | 4 | 18 | 6 | 10 | 8 | 10 |
| Execution | 49 | 344 | 114 | 515 | 148 | 3,554 |
| **From the start of execution until** | | | | | | |
| half of the query's 64 machines had finished | 28 | 147 | 54 | 331 | 60 | 906 |
| 90% had | 32 | 161 | 65 | 343 | 76 | 987 |
| the last one had | 45 | 306 | 108 | 507 | 138 | 1,181 |
| The long tail | 14 | 145 | 43 | 164 | 63 | 194 |
| **A machine among the first 90%** | | | | | | |
| computed, or read the disk | 3.8 | 6.7 | 4.9 | 7.6 | 7.7 | 13 |
| waited for its core | 0.8 | 2.0 | 3.5 | 7.8 | 3.5 | 6.1 |
| waited for other machines' rows, or for its replica | 11 | 102 | 31 | 296 | 34 | 315 |
| had its request or reply under way | 11 | 34 | 14 | 19 | 15 | 545 |
| **Why the last was last,** % of the queries | | | | | | |
| It waited for others | 40 | 42 | 43 | 37 | 43 | 53 |
| It computed longer | 34 | 29 | 12 | 16 | 19 | 0 |
| It waited for its core | 10 | 9 | 32 | 39 | 30 | 11 |
| Its messages were late | 16 | 20 | 13 | 9 | 7 | 37 |
| **All data machines,** % of the run's time | | | | | | |
| In the node's process; of that, in the transport threads | 12; 2.7 | | 33; 4.6 | | 30; 5.9 | |
| Outside it: the kernel and the tunnel | 10 | | 15 | | 17 | |
| Waiting for the disk | 0.6 | | 0.5 | | 1.1 | |
| Taken by the host: mean; worst machine | 3.8; 27 | | 4.9; 37 | | 6.1; 34 | |
| Idle: mean; least | 75; 52 | | 47; 26 | | 46; 7 | |
| Queries in the column | 773 | 78 | 701 | 71 | 190 | 19 |

**The limit.** A typical query needs three round trips in sequence: the snapshot, the request with its reply, and two exchanges of half a trip each. A TCP handshake between two machines took 1.3 ms (median).
Even without summaries, q01, the most frequent template, reads 155 million rows of about 5 bytes, on 64 machines that each read memory at 28 GB/s (median; the slowest, 7). That is 3 x 1.3 + 0.4 = 4.4 ms, so **the typical query takes 14 times the limit.**
The 5 bytes are an estimate. With today's operators, whose median machine computes for 3.6 ms, the limit would be 7.6 ms.

**Method.** A temporary patch made each node report, for each query, its age, its time with a CPU permit and its time with a runnable task. The coordinator logged these with the arrival of each report, and the phases of `convoy.query_log`.
Time under way is the arrival less the age, so it includes the coordinator's sending loop and both transport threads. The rows on machines cover the queries with at least 30 of them, 70% to 100% of a column.
The reason for the last machine is the part in which it exceeds the query's median machine most. `/proc` was sampled every 10 s.

## The runs, as the client saw them

| Load | Seconds | Dashboard p50; p99, ms | Other results |
|---|---:|---|---|
| 2,000 a minute and 100 writes a second, cache off, directly after the load | 120 | 84; 363 | Write p99 405 ms |
| The same, next (columns 1 and 2) | 240 | 68; 294 | Write p99 630 ms; slowest query 2.8 s |
| 6,000 a minute | 50 | 99; 371 | |
| 9,000 a minute (columns 3 and 4) | 50 | 140; 489 | |
| 12,000 a minute | 40 | 342; 2,505 of those answered | 1.4% refused with 53000, while the machines were 35% idle |
| The live load: 5,000 changed rows and 125 portal queries a second, cache on | 40 | 115; **1,060** | Lag p99 2.1 s; portal p99 348 ms |
| 20,000 and 500, the target (columns 5 and 6) | 60 | 183; **1,864** | **15,274 rows a second**; lag p99 **36 s**; portal p99 463 ms; 17 transactions got no connection of the driver |

After the first five runs, all 38,143 acknowledged inserts were present once, and 42 sampled answers of 37,224 equalled DuckDB's. No query exceeded its round-trip bound. The two live runs followed on the same data, and are **not checked**.
An earlier build had a p99 of 199 to 222 ms at 2,000 a minute, on other machines, after a restart and without the patch. One run does not tell whether the build is slower.

**Loading** took 1,584 s with 168 `COPY` connections and no retry. Half of the 12 clients had finished after 1,428 s, and 11 after 1,520 s. The data machines were busy for 41% of the time, so the same work, spread evenly, would take 640 s.
The median machine was two thirds idle, while the busiest tenth had no idle time. No machine was lost, each kept over 1 GB of available memory, and no node's anonymous memory exceeded 2.4 GB.
So the load does not exhaust memory, which was the suspected cause of N47, [two machines lost in an earlier load](live_load_on_many_machines.md#the-load-at-full-size-092de000).

## What stands in the way

1. **The machines mostly wait.** Of a typical query's 62 ms, a machine computes for 4. Faster operators would gain little, and the disk does not matter.
2. **Messages.** A request and its reply take 11 ms where the network needs 1.3, and planning, the snapshot and admission each take about 4 ms, one after another.
3. **Each exchange waits for the slowest of 64 machines.** The slowest computes for 17 ms, and the median one for 3.6. No machine is the usual cause: the most frequent one delayed 2% of the queries. The measurement does not separate more rows from a slower core.
   Repeating a late machine's part on another replica, which is idle three quarters of the time, is the option to try.
4. **With more load, the tail is a queue for one core.** At 12,000 a minute, the longest delay of 95% of the typical queries was a wait for a core, although no machine was always busy.
5. **Under the live load, 16 of the 19 slowest queries are q02.** The slowest send 26 MB on average, against 0.2 MB for a typical query, and the coordinator continues for 2.4 s after the last machine has finished. The cause was not examined. Neither was the limit of 15,000 changed rows a second.

No change was made for speed.

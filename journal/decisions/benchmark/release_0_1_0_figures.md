# Figures of release 0.1.0

These figures are of builds up to `319dbab`. [The manual](../../../docs/performance.md) has the current ones.

The workload is the [freight benchmark](../../../docs/benchmark.md). `convoy.enable_cache` is off unless stated.

## One machine

The machine is a virtual machine with 32 vCPUs (AMD EPYC, family 25), 125 GB of memory and ext4 on a virtual disk. It ran
nothing else, but its host is shared. The data is the `local` size: 45 days of 1,000,000 shipments, 9.3 GB of CSV. Each
benchmark ran three times, and a list of three figures gives all three runs in order.

### Against DuckDB

```sh
micromamba create -y -p /tmp/python -c conda-forge psycopg python-duckdb
/tmp/python/bin/python bench/compare_duckdb.py --nodes 1 3 --warm-ups 4 --runs 5
```

Convoy (`7855e39`) and DuckDB 1.5.1 run alternately on the same 8 cores, and every answer is compared. DuckDB gets rewrites
of q02, q06, q12, q13 and q14; Convoy gets the originals. For these figures, one node, three nodes and a second one-node
cluster were measured at the same time on disjoint cores (`taskset`), so they shared memory bandwidth.

| Figure | Target | Measured | Result |
|---|---|---|---|
| One node: speedup over DuckDB, geometric mean | 3 | 3.61, 3.47, 3.56 | Met |
| The same on the second one-node cluster | 3 | 3.54, 3.60, 3.50 | Met |
| The first cluster without q07 | | 2.87, 2.72, 2.80 | |
| One node: lowest speedup (q14) | 1 | 1.44, 1.25, 1.27 | Met |
| Three nodes with three replicas on 8 cores: speed relative to one node | 70% | 73%, 81%, 83% | Met |
| Three nodes: speedup over DuckDB | | 2.63, 2.62, 2.53 | q14 is slower than DuckDB |
| Core-seconds per query of the weighted mix, one node | | 0.164, 0.184, 0.172 | DuckDB: 1.63, 1.76, 1.55 |
| Speedup over the baseline `f7dba46`, one node, geometric mean | | 1.88, 1.78, 1.85 | See [the journal](baseline.md) |

The mean reaches 3 only because of q07, a correlated `NOT IN` that DuckDB runs as written. The runs were made on different
cores, so the speed of three nodes relative to one is uncertain: by the two speedups over DuckDB it is 73%, 76% and 71%.

On `4c3b9cb`, only one node was measured, in three simultaneous runs on disjoint cores. The speedup was 4.13, 5.03 and 4.76 in geometric
mean, or 3.1, 3.7 and 3.5 without q07, and at least 1.3 for every template. In the first run, q02 and q03 took two to three times as
long as in the others, for an unknown reason.

For `7855e39`, times are in milliseconds: the median of the three runs' medians, and their range. The floor is a rough estimate of the CPU time
that the plan needs, from kernel costs measured on a newer processor (family 26); see
[the roofline](../execution/hash_operators.md#roofline).

| Template | One node | DuckDB | Speedup | Three nodes | Speedup | CPU, one node | Floor | CPU / floor |
|---|---|---|---|---|---|---|---|---|
| q01 | 45 (41-46) | 346 | 7.7 | 55 (42-60) | 6.14 | 162 | 40 | 4.0 |
| q02 | 120 (116-134) | 346 | 2.8 | 126 (107-137) | 2.49 | 734 | 90 | 8.2 |
| q03 | 38 (38-52) | 103 | 2.5 | 60 (56-68) | 1.73 | 216 | 55 | 3.9 |
| q04 | 19 (17-26) | 102 | 5.1 | 20 (20-24) | 3.83 | 66 | 12 | 5.5 |
| q05 | 12 (10-14) | 38 | 3.2 | 19 (17-22) | 2.06 | 36 | 10 | 3.6 |
| q06 | 32 (32-41) | 67 | 2.0 | 44 (39-45) | 1.74 | 162 | 25 | 6.5 |
| q07 | 43 (37-46) | 3,223 | 79.2 | 62 (49-67) | 62.37 | 266 | 45 | 5.9 |
| q08 | 8 (8-9) | 18 | 2.3 | 11 (11-17) | 1.33 | 28 | 5 | 5.6 |
| q09 | 10 (9-11) | 22 | 2.2 | 15 (14-15) | 1.15 | 28 | 10 | 2.8 |
| q10 | 24 (21-25) | 85 | 3.6 | 31 (27-33) | 2.33 | 118 | 20 | 5.9 |
| q11 | 407 (384-491) | 838 | 2.0 | 468 (410-550) | 1.76 | 2,922 | 780 | 3.7 |
| q12 | 16 (13-17) | 37 | 2.5 | 17 (15-18) | 2.06 | 72 | 9 | 8.0 |
| q13 | 136 (132-155) | 424 | 3.1 | 163 (152-179) | 2.43 | 900 | 120 | 7.5 |
| q14 | 37 (33-40) | 46 | 1.3 | 53 (50-56) | 0.86 | 174 | 15 | 11.6 |

### Under load

```sh
DURATION=20 bench/measure-load.sh    # needs psql and pgbench; about 6 minutes. SECTIONS selects parts
```

Three nodes with three replicas, 12 shards, and 11 cores and 16 GB each, share the machine with the driver. Every row includes
100 writes a second. A figure covers 20 s, or about 670 queries at 2,000 a minute, so p99 rests on a few queries. The vCPUs waited
for the host for up to 3% of their CPU time. No statement failed below saturation. The script does not verify the answers. A
factor compares with 2,000 queries a minute in the same run.

| Load | Build | Target for p99 | Dashboard p99, ms | Dashboard p50, ms | Write p99, ms | Result |
|---|---|---|---|---|---|---|
| 2,000 queries a minute, first 20 s after loading | `ec72a07` | | 366, 177, 161 | 60, 43, 40 | 180, 56, 40 | |
| 2,000 a minute | `ec72a07` | 250 ms | 104, 96, 83 | 40, 37, 37 | 44, 40, 36 | Met |
| 4,000 a minute | `c271ff6` | 2 s | 278, 572, 305 | 61, 77, 66 | 105, 300, 147 | Met |
| 6,000 a minute, cache on, starting empty | `b7268b0` | | 220, 127, 109 | 28, 27, 23 | 68, 49, 42 | |
| 12,000 a minute, cache on | `b7268b0` | 2 s | 163, 133, 118 | 22, 22, 21 | 48, 47, 43 | Met |
| 24,000 a minute, answered queries only | `b7268b0` | | 2,105, 1,840, 1,858 | 1,445, 1,440, 1,510 | 139, 187, 131 | 7,125, 7,821, 8,502 answered a minute |
| 2,000 beside three repeating q11 | `ec72a07` | 2 times | 146, 152, 133 | 58, 57, 50 | 44, 44, 40 | Met: 1.4, 1.6, 1.6 times |
| 2,000 beside a repeating `COPY` of 5 million rows | `c271ff6` | 2 times | 237, 228, 262 | 58, 67, 66 | 100, 132, 115 | Met: 1.3, 0.9, 1.2 times |
| 2,000 beside a repeating `UPDATE` of a million invoices on 38 days | `ec72a07` | 2 times | 182, 217, 155 | 59, 57, 50 | 102, 92, 83 | **Missed in one run of three**: 1.7, 2.3, 1.9 times |
| 2,000 after that `UPDATE` | `ec72a07` | 2 times | 91, 88, 94 | 36, 35, 35 | 37, 39, 41 | Met: 0.9, 0.9, 1.1 times |

A query takes 0.15 to 0.16 core-seconds at 2,000 a minute, 0.21 to 0.24 at saturation, and 0.07 at 12,000 with
[the cache](../../../docs/cache.md). Past saturation the excess is [refused](../../../docs/scheduling.md#admission) with 53000.
[The journal](../execution/overload.md) has the profile of the `UPDATE`.

### Other statements

These come from the same script and cluster.

| Figure | Target | Measured | Result |
|---|---|---|---|
| Primary-key lookup, prepared, one connection, mean ms | 2 | 1.63, 1.61, 1.40 | Met |
| Single-row commits a second, 256 connections | 10,000 | 18,449, 19,479, 27,694 | Met |
| `COPY TO` of three columns, million rows a second | 2 | 6.5, 8.2, 10.0 | Met |
| `COPY FROM`, MB of CSV per core-second, summed over three replicas | 100 | 42, 53, 56 | **Missed** |
| `COPY FROM` on one connection, MB/s | | 369, 443, 503 | |
| `bench freight load`, MB/s, including generation | | 449, 682, 660 | |

### Frequent keys

```sh
bin/convoy cluster start --directory /tmp/skew --nodes 12 --shards 12 --cores 1 --memory 3g
/tmp/python/bin/python bench/measure_skew.py --rounds 7
```

Twelve one-core nodes (`6f13b81`) aggregate 12 million rows, or join them with 3 million. **The machine was busy with other
work** (load average 55 to 90). A cell is the time in milliseconds and the CPU time of the busiest node over the mean, as medians of
three runs. *Hidden* means that the statistics do not show the frequent key, so that it is
[found at run time](../../../docs/optimizer.md#replanning).

| Query | Uniform | 40% | 90% | 90% NULL | 40%, hidden | 90%, hidden | 90% NULL, hidden |
|---|---|---|---|---|---|---|---|
| inner | 128 / 1.34 | 112 / 1.31 | 109 / 1.35 | 102 / 1.34 | 140 / 1.39 | 120 / 1.41 | 128 / 1.39 |
| left | 119 / 1.28 | 124 / 1.25 | 101 / 1.28 | 124 / 1.31 | 144 / 1.28 | 129 / 1.31 | 133 / 1.31 |
| right | 117 / 1.32 | 140 / 1.27 | 107 / 1.27 | 99 / 1.27 | 158 / 1.31 | 129 / 1.35 | 121 / 1.26 |
| full | 105 / 1.28 | 105 / 1.23 | 79 / 1.26 | 86 / 1.26 | 126 / 1.26 | 99 / 1.31 | 92 / 1.24 |
| semi | 92 / 1.25 | 93 / 1.29 | 82 / 1.30 | 105 / 1.29 | **145** / 1.37 | 117 / 1.33 | 121 / 1.28 |
| anti | 126 / 1.24 | 127 / 1.28 | 107 / 1.25 | 105 / 1.25 | 150 / 1.22 | 142 / 1.35 | 129 / 1.30 |
| mark | 202 / 1.28 | 191 / 1.21 | 155 / 1.21 | 154 / 1.28 | 211 / 1.24 | 177 / 1.25 | 175 / 1.28 |
| single | 93 / 1.27 | 95 / 1.25 | 85 / 1.34 | 95 / 1.25 | 112 / 1.30 | 89 / 1.29 | 107 / 1.30 |
| aggregate | 108 / 1.31 | 137 / 1.22 | 55 / 1.41 | 60 / 1.35 | 150 / 1.22 | 48 / 1.31 | 68 / 1.38 |
| distinct | 202 / 1.23 | 204 / 1.21 | 54 / 1.34 | 81 / 1.21 | 208 / 1.24 | 63 / 1.40 | 95 / 1.29 |
| rank | 230 / 1.32 | 270 / 1.29 | 250 / 1.30 | 328 / 1.30 | 292 / 1.23 | 268 / 1.36 | 308 / 1.30 |

The target for both the load and the time relative to uniform keys is 1.5. The load meets it in all 66 cells, and the time in all
but one (1.58). In single runs, one load (1.56) and one time (1.65) of 198 missed it. A table that is sharded on the frequent key
[misses it](../../../docs/optimizer.md#limits).

On three two-core nodes of the same busy machine, q11 with 50 million keys takes 1.1 to 1.2 s in memory, 1.2 to 1.3 s with
`convoy.query_memory_limit = '128MB'`, and 1.3 s if `convoy.false_distinct_count = 1000` is set too (two runs, each the least of three).

### Other phrasings

```sh
bin/convoy cluster start --directory /tmp/freight --nodes 1 --memory 15g
bin/convoy bench freight load --size local
/tmp/python/bin/python bench/compare_phrasings.py
```

One node (`051b41a`) on 8 cores runs each template alternately as written and rephrased, and the answers are compared. This
benchmark and the next three ran at the same time on disjoint cores. The target is at most twice the template's time.

| Phrasing | Slowest template, relative to the original | Result |
|---|---|---|
| `shipped_at::date` for `ship_date` | 1.2, 1.2, 1.1 | Met |
| `date_trunc('day', shipped_at)` | 1.1, 1.1, 1.1 | Met |
| `INTERVAL` offsets; `current_date - n`; `now() - INTERVAL` | 1.4, 1.3, 1.3 | Met |
| A view of the table; a view with an unused outer join | 1.2, 1.3, 1.3 | Met |
| A view that computes `ship_date` | 2.0, 2.0, 2.0 (q11); others at most 1.5 | At the limit |
| Bound parameters, prepared | 1.2, 1.2, 1.1 | Met |
| No `sort_key` | 2.0 (q02), 1.1, 1.1 | Met |
| q06 with `IS NOT NULL` in the subquery | 1.7, 2.0, 2.0 | At the limit |
| q07 with `IS NOT NULL` in the subquery | 4.3, 3.2, 3.2 (`4f07fd3`, on a busy machine) | **Missed** |

`IS NOT NULL` changes the answers, which are not checked. It also removes a shortcut: in q07 as written, one NULL decides all rows of
a lane. Conversions to text do not prune ([details](../optimizer/phrasings.md)).

### DuckDB 2.0

```sh
mvn -q -N dependency:copy -Dartifact=org.duckdb:duckdb_jdbc:2.0.0.1 -DoutputDirectory=/tmp
/tmp/python/bin/python bench/compare_duckdb.py --nodes 1 --warm-ups 3 --runs 3 --duckdb-jar /tmp/duckdb_jdbc-2.0.0.1.jar
```

| Speedup of one node (`051b41a`) on the 14 templates | Over DuckDB 1.5.1 | Over DuckDB 2.0.0 |
|---|---|---|
| Geometric mean | 4.64, 4.21, 4.41 | 4.78, 4.49, 4.64 |
| Lowest (q14) | 1.14, 0.99, 1.03 | 1.16, 0.94, 1.07 |

The mean includes q07, at 170 to 410 times. DuckDB 2.0 reads the file that 1.5.1 wrote.

### TPC-H

```sh
mvn -q -pl integration-tests -am package -DskipTests dependency:copy-dependencies
bin/convoy cluster start --directory /tmp/tpch --nodes 1 --memory 20g
java --enable-native-access=ALL-UNNAMED -cp 'integration-tests/target/test-classes:integration-tests/target/dependency/*' \
  dev.convoy.correctness.TpchBenchmark 'jdbc:postgresql://127.0.0.1:5544/convoy?user=convoy' /tmp/tpch.duckdb 10 8 3
```

The 22 queries run at scale factor 10 on tables without keys, alternately on one node (`051b41a`) and on DuckDB, on the same 8
cores. Every answer equals DuckDB's to nine digits. For DuckDB 2.0, its jar comes first in the class path. This is not an
official TPC-H result.

| Speedup | Target | Over DuckDB 1.5.6 | Over DuckDB 2.0.0 | Result |
|---|---|---|---|---|
| Geometric mean | 1 | 1.52, 1.49, 1.53 | 1.34, 1.30, 1.23 | Met |
| The same for queries 2, 4, 17, 20, 21 and 22 | 2 | 1.70, 1.77, 1.79 | 1.41, 1.29, 1.28 | **Missed** |

Times are in milliseconds, as medians of the three runs.

| Query | 1 | 2 | 4 | 5 | 11 | 15 | 17 | 18 | 20 | 21 | 22 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Convoy | 371 | 55 | 135 | 235 | 56 | 140 | 117 | 566 | 89 | 369 | 89 |
| DuckDB 1.5.6 | 297 | 88 | 224 | 230 | 35 | 97 | 174 | 505 | 148 | 824 | 157 |

Queries 1, 5, 11, 15 and 18 are slower than on DuckDB 1.5.6; the queries not shown are faster. Query 18 spends 72% of its CPU time
probing a hash table of 1.9 million groups per worker. Queries 17, 20 and 21 spend half or more in scans under runtime filters,
which skip no blocks because the rows are not clustered by their keys.

### Streaming and loading

```sh
SECTIONS=transfer DURATION=2 RATE=500 MEMORY=8g CORES=3 taskset -c 24-31 bench/measure-load.sh
```

Three nodes (`051b41a`) with three replicas share 8 cores with the client, `pgbench` or `psql`. A `SELECT` returns 5 million
shipments. `COPY FROM` loads them five times, and the figure is the median.

| Figure | Target | Measured | Result |
|---|---|---|---|
| `SELECT` of three columns, simple protocol, million rows a second | 2 | 3.6, 3.8, 3.4 | Met |
| The same, extended protocol | 2 | 3.2, 3.5, 3.1 | Met |
| `SELECT` of all 13 columns, simple protocol | 2 | 0.83, 0.90, 0.90 | **Missed** |
| The same, extended protocol | 2 | 0.84, 0.93, 0.79 | **Missed** |
| `COPY FROM`, MB of CSV per core-second, summed over three replicas | 100 | 46, 56, 55 | **Missed** |

Formatting values takes 60% of the sending node's CPU time; the client's share was not measured. `COPY` has
[no dominant cost](../storage/storage.md#copy).

### One full-size replica

One node (`4f07fd3`) on one core holds [one shard of the `full` size](../../../docs/benchmark.md#one-replica-of-a-large-cluster): 148 million
shipments. The machine was busy. The outer side is also a 64th of the full size, and no exchange crosses a network. The answers equal
DuckDB's.

| `bench freight questions` | Rows | Last row, ms |
|---|---|---|
| `all_above_average` | 38,342 | 146, 85, 76 |
| `never_late_last_week` | 782 | 51, 40, 33 |
| `never_late_ever` | 750 | 1,342 (from disk), 576, 588 |
| `first_time_customers` | 0 | 1,100 (from disk), 589, 578 |
| `first_shipments` | 0 | 1,998 (from disk), 1,397, 1,678 |

Not measured on this machine: these questions at the `local` size, and `COPY FROM` with one replica.

## Many machines

**At 2,000 queries a minute on 2 TB, the dashboard p99 is 1.4 s. That meets the requirement of 2 s, and misses the goal of 500 ms.**

The cluster has 192 data nodes with one core and 4 GiB each, 5 metadata nodes, and 64 shards with 3 replicas, with TLS and fsync.
The nodes are virtual machines that differ in speed by up to a factor of two. Their network is tunnelled, and a message costs about
0.45 ms of CPU. The data is the `full` size of [the benchmark](../../../docs/benchmark.md): 9.5 billion shipments and 9.9 billion invoices, 2.1 TB
of CSV. The build is `b5bc052`. Each row is one run, with 100 writes a second and clients on every data node.

```sh
bin/convoy bench freight run @options --size full --rate 2000 --cache off
```

| Queries a minute | Cache | Seconds | Dashboard p50, ms | p99, ms | Query errors | Write p99, ms |
|---|---|---|---|---|---|---|
| **2,000** | Off | 600 | 465 | **1,416** | 0 of 19,908 | 155 |
| 2,000, with five faults | Off | 480 | 451 | 1,592 | 0 of 16,132 | 849 |
| 2,500 | Off | 50 | 640 | 1,670 | 0 | 166 |
| 3,000 | Off | 50 | 746 | 1,862 | 0 | 169 |
| 3,600 | Off | 35 | 1,444 | 2,417 of those answered | 3% refused | |
| 2,000 | On | 45 | 221 | 1,011 | 0 | 121 |
| 4,000 | On | 45 | 248 | 969 | 0 | 139 |
| 4,800 | On | 45 | 268 | 1,106 | 0 | 146 |
| 6,000 | On | 35 | 611 | 1,896 | 2 refused | |
| 7,000 | On | 35 | 1,079 | 2,118 of those answered | 5% refused | |
| 600, directly after a restart of all nodes and their warm-up | Off | 40 | 5,330 | 18,838 | 0 | |

**The highest rates with a p99 under 2 s are about 3,000 a minute without the cache and 6,000 with it: half the targets.** At 2,000
a minute the data nodes are 49% busy, and the busiest has 1.3 times the mean. Messages take about as much CPU as operators, and a
query waits for the slowest of its 64 nodes ([details](many_machines.md#what-limits-the-rate)).

These are the templates in the run of 600 s. Every query stayed within its round-trip bound. The target for each p99 is 2 s,
which only q14 misses. Core-seconds count the time for which operators held a core, and include interruptions by the network.

| | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | q11 | q12 | q13 | q14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p50, ms | 504 | 768 | 450 | 260 | 399 | 514 | 491 | 371 | 430 | 611 | 864 | 348 | 673 | 994 |
| p99, ms | 1,395 | 1,712 | 1,337 | 1,013 | 1,225 | 1,408 | 1,528 | 1,297 | 1,371 | 1,534 | 1,975 | 969 | 1,671 | **2,110** |
| Maximum, ms | 2,237 | 2,165 | 2,404 | 1,591 | 1,714 | 1,789 | 2,012 | 1,634 | 2,239 | 2,099 | 1,975 | 1,297 | 2,466 | 2,117 |
| Core-seconds | 2.4 | 8.2 | 2.6 | 0.4 | 0.6 | 1.8 | 0.8 | 0.3 | 0.4 | 1.4 | 10.1 | 1.2 | 9.1 | 1.8 |

**Answers were checked by sample.** Of 94,151 logged answers, from three builds, with and without the cache and faults, 99 drawn at random
over all templates equal DuckDB's at their snapshot. Nearly all of them ask about the last three days. The 179,422 acknowledged inserts
were each present exactly once. The questions below equal DuckDB's too, except the last, which was not checked.

### Faults

In turn, a shard leader's machine was destroyed and replaced, and three other shard leaders lost power, were paused for 12 s and were
cut off for 12 s. Then the metadata leader was killed. The worst 10-second window, when the replaced node began to serve, had a p99 of
5.0 s. Clients of the failed nodes are included: the slowest query took 57 s. After the metadata leader's death, writes took up to 3.2 s. One write of 47,976 lost its connection. The destroyed replica was current again
after 5 min 13 s, of which 75 s passed until its new machine ran.

### Questions beyond the mix

[`bench freight questions`](../../../docs/benchmark.md#questions) ran beside 2,000 queries a minute, whose p99 stayed at 1,345 ms. Times are in
seconds, for three consecutive runs; with the cache, the first run fills it.

| Question | Target | Cache off | Cache on | Result |
|---|---|---|---|---|
| q01 with all 2,450,352 rows: first row | 2 | 1.7, 0.8, 2.6 | 1.4, 1.5, 1.7 | Met in five runs of six |
| The same: last row | 5 | 10.4, 6.9, 10.6 | 6.5, 7.9, 9.0 | **Missed** |
| q03 for all countries, late last week | 2 | 0.3, 0.3, 0.4 | 0.4, 0.4, 0.3 | Met |
| q03 for all countries, ever late | 10; 2 with the cache | 5.4, 6.5, 9.7 | 6.2, 2.2, 1.8 | Met; with the cache from the third run |
| First-time customers | 10; 2 with the cache | 7.7, 9.6, 7.9 | 6.2, 1.8, 0.1 | Met; with the cache from the second run |
| First shipments, by timestamp | 10; 2 with the cache | 20.6, 18.7, 16.9 | 21.2, 3.9, 1.6 | **Missed** without the cache |

All rows of q01 pass through one busy core, which merges, formats and encrypts them; on an idle cluster that takes 5.5 s. The last two
questions return no rows, because every generated customer has shipped before.

### Loading and restarting

| Operation | Target | Measured |
|---|---|---|
| Load by 160 `COPY` connections from 8 machines (`39403cd`), without `ANALYZE` (35 s) | 30 minutes | 21 minutes |
| Size of a replica's directory | 6 GiB | 4.7 to 4.8 GiB |
| Restart of all nodes after `kill -9`, until all are up | | 59, 66, 75 s |

### Projection to 40 TB

The same cluster ran 600 queries a minute for 40 s, without the cache, on 35 days of three daily volumes. Answers were not checked.

| Shipments a day | Core-seconds per dashboard query | p50, ms | p99, ms |
|---|---|---|---|
| 1,250,000 | 0.48 | 112 | 360 |
| 5,000,000 | 1.30 | 201 | 690 |
| 20,000,000 | 6.21 | 1,037 | 5,838 |

A least-squares line gives 0.31 core-seconds per million shipments a day, and the two larger sizes give an exponent of 1.13. At 100
million a day, that is 31 to 38 core-seconds, or 24 to 29 times today's. **The node sizes below are projections, not measurements.** They
are for 192 data nodes and today's latency at 2,000 queries a minute.

| 40 TB as | Cores | Memory | Data volume | Shards | Basis |
|---|---|---|---|---|---|
| 20 times the history | 1 | 8 GiB | 160 GiB | 64 | Dashboards read a fixed window. A replica holds 96 GiB, and the live heap of about 90 MB grows at most 20-fold. Whole-history questions take 20 times as long. |
| 20 times the daily volume | 32 | 128 GiB | 160 GiB | About 2,000 | One query uses one core per shard, so shards must grow with the work. |

No run had more than 64 shards or about 16,000 segments in a replica.


# Comparison with release 0.1.0 on one machine

Indexes, new kernels and a new scheduler must not slow the 14 freight templates on tables without an index.
[The manual](../../../docs/performance.md#one-machine) has the hardware and the commands.

## Templates

`319dbab` (old) and `cb68788` (new) ran alternately, three times each, on one node with 8 cores, with no index and the cache off.
Every answer equals DuckDB's. Times are in milliseconds: the median of the three runs, and their range.

| Template | Old | New | New / old | CPU, old | CPU, new | DuckDB 1.5.1, beside old | Beside new |
|---|---|---|---|---|---|---|---|
| q01 | 38.6 (38.4-44.2) | 21.7 (19.3-22.1) | 0.56 | 159 (154-180) | 70 (69-76) | 318 | 300 |
| q02 | 58.8 (55.4-72.2) | 47.1 (45.0-53.0) | 0.80 | 321 (309-407) | 263 (234-267) | 325 | 320 |
| q03 | 45.3 (44.7-53.4) | 33.8 (31.8-34.5) | 0.75 | 227 (224-251) | 139 (137-164) | 93 | 103 |
| q04 | 10.5 (9.9-12.4) | 10.5 (10.1-11.6) | 1.00 | 34 (29-39) | 31 (27-43) | 112 | 96 |
| q05 | 14.1 (11.4-14.8) | 12.1 (11.2-14.7) | 0.86 | 40 (39-43) | 37 (37-44) | 34 | 34 |
| q06 | 30.3 (23.3-31.1) | 30.7 (30.1-30.8) | 1.01 | 149 (120-153) | 181 (179-189) | 74 | 68 |
| q07 | 14.7 (13.9-16.0) | 15.8 (14.9-15.9) | 1.07 | 61 (50-63) | 59 (59-63) | 3,186 | 3,269 |
| q08 | 8.9 (7.8-9.0) | 10.2 (8.2-11.8) | 1.15 | 27 (17-31) | 36 (34-39) | 20 | 18 |
| q09 | 10.9 (10.2-11.0) | 10.8 (10.4-12.3) | 0.99 | 44 (30-51) | 31 (29-39) | 23 | 28 |
| q10 | 17.5 (17.3-18.3) | 18.8 (18.3-19.0) | 1.07 | 83 (69-89) | 77 (76-101) | 78 | 74 |
| q11 | 185.3 (167.2-192.6) | 207.0 (190.7-218.0) | 1.12 | 1,141 (1,073-1,146) | 1,309 (1,171-1,443) | 816 | 925 |
| q12 | 13.5 (11.6-14.1) | 11.2 (10.9-12.5) | 0.83 | 63 (54-64) | 59 (57-64) | 35 | 33 |
| q13 | 86.8 (85.3-97.0) | 100.4 (99.2-105.6) | 1.16 | 510 (491-613) | 643 (617-657) | 385 | 452 |
| q14 | 36.8 (32.6-43.7) | 40.3 (34.0-40.8) | 1.10 | 160 (139-209) | 164 (160-186) | 41 | 51 |

| Per run | Old | New |
|---|---|---|
| Speedup over DuckDB, geometric mean | 4.55, 4.49, 4.47 | 4.85, 4.87, 5.04 |
| The same without q07 | 3.40, 3.35, 3.30 | 3.65, 3.63, 3.79 |
| Lowest speedup (q14) | 1.12, 1.21, 1.10 | 1.53, 1.26, 1.15 |
| Core-seconds per query of the weighted mix | 0.125, 0.119, 0.140 | 0.095, 0.102, 0.093 |

The geometric mean of new / old is 0.94, and q01, q02 and q03 are faster in every run.

One further run measured `319dbab` and `6b5cd1b` simultaneously on disjoint cores, with `--runs 9`, while the two question sets used the
other 16 cores. The speedups over DuckDB were 4.58 and 4.95.

| ms | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | q11 | q12 | q13 | q14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Old | 44.0 | 61.7 | 59.3 | 10.3 | 11.3 | 29.7 | 16.9 | 9.2 | 11.3 | 15.5 | 195.3 | 12.9 | 96.4 | 31.0 |
| CPU, old | 166 | 306 | 237 | 32 | 38 | 146 | 58 | 32 | 42 | 71 | 1,249 | 59 | 584 | 158 |
| New | 20.2 | 51.8 | 37.1 | 11.3 | 13.1 | 36.9 | 16.7 | 10.6 | 12.8 | 17.1 | 182.2 | 11.5 | 80.1 | 31.8 |
| CPU, new | 76 | 271 | 148 | 34 | 39 | 196 | 58 | 28 | 53 | 71 | 1,049 | 58 | 493 | 112 |

**The mean improved, but not every template is as fast as before.**

- q06 used more CPU time in all four runs: 21% by the medians, and 34% in the further run. Its plan changed. The old one first removed the keys
  with a NULL cost, by anti joins, and aggregated 350,000 rows; the new one aggregates all 7 million. On 12 days of the same volume, on a busy
  machine, each build estimated its plan at 54 and 37 ms, but the plans took 152 to 173 and 211 to 213 ms of CPU time once warm. At 200,000
  shipments a day both builds choose the old plan. The cause was [a wrong estimate](../optimizer/index_plans.md#costs), since corrected.
- q08 and q10 took 1.3 to 1.6 ms longer in both comparisons, with no consistent increase in CPU time. The cause is unknown.
- q11 and q13 first seemed 12% and 16% slower. That was probably noise from the host: DuckDB took 13% and 17% longer in the same runs,
  and both were faster than before in the further run.

## After the correction of q06

`319dbab` and `aef00247` ran alternately on an idle machine, three times each, with the same data and cores, and with `--warm-up-rounds 0`. A run
starts the node and executes each template 44 times with changing parameters. It reports the median of the last 31. The answers of
the two builds had equal checksums.

| Template | Old, ms | New, ms | CPU, old | CPU, new |
|---|---|---|---|---|
| q01 | 25.8, 27.0, 30.1 | 13.4, 13.6, 15.8 | 140 | 50 |
| q02 | 49.2, 52.7, 57.0 | 33.7, 35.4, 38.5 | 264 | 198 |
| q03 | 37.6, 40.4, 41.1 | 17.9, 19.2, 21.3 | 201 | 59 |
| q04 | 6.8, 6.6, 7.6 | 6.4, 6.9, 8.0 | 23 | 23 |
| q05 | 8.1, 9.3, 10.8 | 7.8, 8.2, 9.6 | 27 | 13 |
| q06 | 20.7, 21.5, 24.1 | 17.9, 19.3, 20.8 | 102 | 97 |
| q07 | 12.0, 12.7, 13.4 | 8.3, 9.5, 10.4 | 44 | 36 |
| q08 | 5.8, 6.2, 6.8 | **7.0, 7.8, 9.0** | 14 | 12 |
| q09 | 7.1, 7.7, 8.7 | **8.4, 10.0, 10.9** | 20 | 21 |
| q10 | 12.8, 14.1, 15.0 | 10.9, 12.0, 13.7 | 57 | 51 |
| q11 | 154, 188, 205 | 154, 164, 170 | 1,196 | 1,020 |
| q12 | 11.6, 11.7, 12.7 | 8.5, 9.9, 10.7 | 49 | 45 |
| q13 | 78.8, 89.4, 98.1 | 81.8, 89.6, 99.6 | 536 | 552 |
| q14 | 26.5, 27.0, 31.1 | **30.2, 34.0, 36.3** | 92 | 94 |

q06 and q10 are now faster. **q08, q09 and q14 are slower in every run, with equal operator time.** `7b8e7721`, which did not yet reuse
searches, took 7.1, 9.9 and 32.2 ms against 6.5, 8.7 and 30.3.

The difference is mostly planning. On a busy machine, the first 60 executions planned in 4.3, 5.5 and 14.0 ms against 2.6, 3.7 and 11.0 (lower
quartiles; the old node had run longer). After over a hundred more, in which many texts repeated, the whole queries took 4.8, 5.6 and 21.7 ms
against 5.2, 5.8 and 21.9.

## After the default warm-up

`319dbab` and `abb0ae9c` ran alternately on an idle machine, three times each: one node with 8 cores, `--memory 15000m` and otherwise default
options, 45 million shipments, no index, and the cache off. Each build loaded the data once. A run starts the node on a fresh copy of that
directory, so the warm-up replays no earlier query. It waits until `convoy_warm_up_remaining_rounds` is 0, which took 22 to 25 s (old) and 40 to 42 s (new).

It then executes each template 44 times and reports the median of the last 31. All runs use the same texts, and no text repeats within a run.
Templates whose only parameter is the day (q04, q06, q07 and q10 to q13) are timed on each of the last 31 days, after 13 earlier ones. The others use
`draw_parameters` of `bench/compare_duckdb.py`, so a day recurs with other constants. The answers had equal checksums in all six runs.

Times are in milliseconds: the median of the three runs, and their range. CPU and planning are `cpu_ms` and `planning_ms` of `convoy.last_query`.

| Template | Old | New | New / old | CPU, old | CPU, new | Planning, old | Planning, new |
|---|---|---|---|---|---|---|---|
| q01 | 28.9 (27.3-32.5) | 17.4 (17.1-18.8) | 0.60 | 154 | 66 | 2.3 | 1.3 |
| q02 | 51.3 (50.7-62.5) | 38.5 (36.5-39.5) | 0.75 | 272 | 222 | 6.6 | 1.7 |
| q03 | 45.5 (39.7-46.8) | 20.2 (19.0-21.3) | 0.44 | 229 | 74 | 4.9 | 3.2 |
| q04 | 7.9 (6.7-9.5) | 9.6 (9.5-9.6) | **1.21** | 26 | 30 | 1.1 | 1.7 |
| q05 | 8.6 (8.4-9.5) | 9.9 (9.5-10.8) | **1.15** | 26 | 23 | 1.7 | 2.6 |
| q06 | 23.3 (21.8-23.6) | 22.1 (21.0-22.2) | 0.95 | 110 | 102 | 2.8 | 2.6 |
| q07 | 12.4 (12.0-12.7) | 11.5 (10.5-11.9) | 0.93 | 48 | 42 | 2.9 | 2.3 |
| q08 | 5.4 (5.0-5.8) | 7.4 (7.0-7.5) | **1.37** | 13 | 13 | 1.1 | 1.9 |
| q09 | 8.0 (6.5-8.1) | 8.9 (7.8-9.4) | **1.12** | 21 | 23 | 1.5 | 2.5 |
| q10 | 14.8 (13.2-15.5) | 13.4 (13.1-13.5) | 0.91 | 66 | 62 | 2.1 | 2.3 |
| q11 | 196.8 (195.0-199.8) | 171.9 (171.4-176.6) | 0.87 | 1,235 | 1,083 | 2.1 | 2.2 |
| q12 | 11.4 (10.4-11.8) | 10.4 (10.2-11.0) | 0.91 | 47 | 41 | 1.8 | 1.9 |
| q13 | 98.2 (94.3-101.1) | 88.7 (86.8-96.7) | 0.90 | 611 | 528 | 2.8 | 2.9 |
| q14 | 26.3 (26.0-26.6) | 29.1 (28.4-32.4) | **1.11** | 92 | 100 | 6.4 | 7.8 |

The geometric mean of new / old is 0.91. **Nine templates are faster by the medians, but five are slower, by 0.9 to 2.8 ms.**

- The warm-up does not remove the difference for q08, q09 and q14. q04 and q05, which were not slower without it, are slower too.
- q04, q05, q08 and q14 are slower in all three pairs of runs, and q09 in two. The ranges of q08 and q14 are clearly disjoint.
  Those of q04 and q05 meet at 9.5 ms, and those of q09 overlap, as do those of the faster q06, q10, q12 and q13.
- The five plan 0.7 to 1.3 ms longer. That is all of the difference for q09, and 35 to 71% of it for the others. No profile was taken,
  so the causes of the longer planning and of the remainder are unknown.

## Other statements

The two builds ran the shortened `bench/measure-load.sh` alternately on 9 million shipments, with `-- --warm-up-rounds 0` added to its
`cluster start`. Lookups and commits ran for only 5 s each. `COPY FROM` is the median of five loads of a million rows.

| Per run | `319dbab` | `6b5cd1b` |
|---|---|---|
| Primary-key lookup, mean ms | 1.37, 1.54, 1.44 | 1.37, 1.81, 1.79 |
| Single-row commits a second | 21,797, 27,613, 26,686 | 24,581, 24,110, 22,420 |
| `COPY TO`, million rows a second | 5.9, 6.2, 8.5 | 7.2, 8.6, 8.1 |
| `COPY FROM`, MB/s | 247, 357, 286 | 346, 330, 330 |
| `COPY FROM`, MB per core-second over three replicas (target: 100) | 42, 59, 34 | 56, 54, 59 |

By the medians, a lookup takes 24% longer, which is above the old range, for an unknown reason. The other medians are inside the old ranges.

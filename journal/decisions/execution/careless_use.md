# Careless statements beside dashboards

Can one user end a node, exhaust its heap or stop the dashboards? The limits in [session_limits.md](../clients/session_limits.md) held for the cases
that they were built for, except for one sort. New cases ended nodes in three ways.

## Method

3 nodes and 8 shards with `--memory 2g --cores 1` (G1), no warm-up, and 3 million shipments. *ZGC* is one node with `--memory 2g`, pinned to one CPU.
Two clients repeat a correlated query with the cache off, and one inserts a row and counts the table, each with pauses of 0.25 s. None of the 38,559
answers and 20,064 counts was wrong, also across the exits and about 20 restarts by `kill -9`.

The figures are the dashboards' p99 in seconds, which with fewer than 100 queries is the slowest. Normal is 0.07 to 0.18. The machine had 32 cores and a
load average of 40 to 300, and a cell is one run unless it has a range, so only large differences mean anything. *Before* is commit c25d46e; \* marks
a build that already had some of the fixes. *After* is a build with the row's fix, not always the last. A dash means not run. OOM is an `OutOfMemoryError`.
Most heavy statements ended at a `statement_timeout` of 1 to 40 s.

## The cases that failed under 319dbab

| Case | Before | After | ZGC, after | Outcome |
|---|---|---|---|---|
| 700 tables of 0.9 MB | - | 0.45 | - | Succeeds; at most 187 MB live |
| Cursors on `SELECT *` | 0.10 | 0.03-0.15 | 0.23 | 53200 at the 13th |
| 80 clients that do not read | 0.52 | 0.36-0.93 | 0.22-0.41 | Memory is freed at the timeout |
| 200 concurrent joins | 0.91 | 0.52 | 0.92 | |
| 20 chained CTEs; 30 nested `CASE` | 0.08; 0.25 | 0.19; 0.28 | - | Planned in at most 0.11 s |
| `DELETE` of 160 million rows | - | 0.19 | - | Succeeds in 58 s; at most 82 MB live |
| 8,500 inserts in a transaction; 8,500 tables (with a restart, then unpinned) | - | - | 0.14; 0.16 | Succeed with 17,070 mappings |
| 450 arrays of 100,000 ids | - | 0.57 | - | Succeed; at most 24 MB live |
| Two slow regular expressions | 0.10; 0.04 | 0.04; 0.02 | - | |
| `unnest` of 50 million | 0.92 | 0.08 | 0.67 | 53200, or the timeout |
| `repeat` to 1 MB a row | 0.39 | 1.53 | 0.64 | One G1 pause of 1.42 s |
| `string_agg` in a window; a sort of 1 MB values | 0.06; 0.83 | 0.14; 0.14 | -; 0.40 | |
| 10 sorts of 1,500 columns | **OOM**, 13.6 | 0.26-1.48 | 0.94 | |
| Killed clients; all connections; prepared statements | 0.10; 0.07; 0.34 | 0.09; 0.04; 0.37 | - | Cancelled; a superuser connects; 53200 |
| Undoing `DROP ROLE` or `REVOKE`; lifting a role's limits | 0.16 | 0.04 | - | Refused, or without effect |

Under `ulimit -n 1024` a node admits 448 connections, and then still reads and writes.

## New cases

| Case | Before | After | ZGC |
|---|---|---|---|
| `ADD COLUMN` with a 1 MB default, `DELETE` | **All nodes in a crash loop** | 0.70 | - |
| 1,800 times `ADD` and `DROP COLUMN`, `INSERT` | **OOM**, 1.19 | 0.27 | - |
| Adding 270 columns; 1,500 | - | 0.10; 0.23 | - |
| 3 percentiles with 10,000 fractions | **OOM, then an exit**, 8.9 | 0.17-0.46 | 0.93 |
| 100 percentiles in a query; 30 concurrent ones | 0.61; 0.64 | 0.43-0.80; 0.90 | - |
| 9 `string_agg` or `array_agg` of the table; aggregates of wide values | -; 3.4 | 0.50-0.61; 0.83 | 0.93; - |
| 40 messages of 20 MB | **Exit**\* | 0.41 | - |
| 60 arrays of 500,000 ids; 40 `IN` lists of 100,000 | 20.2\*; 2.2\* | 3.4; 0.94 | - |
| 60 binary `COPY` | 7.2-7.8\* | 0.90 | 16.4 before, 1.75 after |
| `COPY` of 700 rows of 1 MB, `ANALYZE` | - | 0.47-1.22 | **OOM** before |
| 20 `COPY` of 30 MB rows | - | 3.0 | **OOM** and 19.0 before, 0.95 after |
| 8 scans of 224 MB values; 20 of 60 MB values | - | 54000; 1.54 | **OOM**\*; - |
| A table of 1,000-element arrays | - | 0.16 | 1.64\* |
| 100 indexes, then bulk writes; 20 concurrent builds | - | 0.74; 0.70-1.63 | 3.7; 4.9 before |
| Indexes on 10 kB and on constant keys | - | 0.99 | 0.94 before |
| An index on 96 kB keys | - | 0.36 | **OOM** before, 0.49 after |
| Dropping the index, column or table during a build | - | 0.35 | 0.57 |
| 20 large updates with 4 indexes; a large replicated table | - | 1.21; 0.27 | - |
| 20 temporary copies of the table; 180 small ones | - | 2.6-3.3; 1.19 | 0.60; 1.81 before |
| Huge patterns; one per row; 100 with many states; huge splits | 1.43; 2.7; 16.5; 1.95 | 0.19; 0.45; 0.88; 0.56 | - |
| Lookups with frequent keys or many `OR` terms | - | 0.43 | - |
| 50 readers of the slow-query log, beside 20 slow plans | - | 1.81 | 9.0-14.1\* |
| 120 mixed heavy statements; 400 dashboard queries at once | - | 1.19-1.42; 1.30 | 0.97; - |
| 12 joins, windows and copies of 1,500 columns; 6 unions of 200 aggregates | - | 1.35-4.4; 1.26 | 1.88; - |
| 8 `VALUES` lists of 200,000 rows; 25 large `RETURNING` | - | 1.28-3.0; 1.9-5.7 | 7.2; - |

In the second that began 1 s after a timeout, the carrier threads of three nodes together used 0.15 to 0.49 s of CPU, against 0.27 to 0.36 for the dashboards and the
writer alone. `CREATE INDEX` was the exception, with 1.03, and 0.44 once its steps polled the catalog.

## Causes and choices

| Cause | Fix |
|---|---|
| A compaction wrote out added columns for every row, and a logged job cannot be refused | They stay absent, and count in a merge's size. The crash-looping directory then opened with the expected row count. Past 4 KiB of added columns, `ALTER TABLE` rewrites the table, because recent rows are widened in memory. |
| Blocks, statistics samples, aggregate output and index buffers were limited by rows | They are limited by bytes too. A row has at most 64 MiB. |
| Wide constants, dropped columns, arrays and the `IN` lists of cache keys counted as a few bytes or none | They count by their values |
| Messages, `COPY` buffers and `RETURNING` reserved nothing | They fail with 53200 |
| Parsing, planning and binary `COPY` occupied all four carrier threads | `SessionScheduler`; a permit for binary `COPY` |
| 60 `COPY` statements each had 100 ms in the foreground, in order of arrival | 10 ms |
| Each regular expression could cache 2 MB of states | Caches above 64 kB share a sixteenth of the heap |

Long plans do not take the permits of queries, because a cold or saturated node would then queue ordinary planning behind scans. That was not measured.

**The wide sort** took three guesses. Smaller blocks, and reserving for all vectors to double, ended the 13 s stall but not the OOM. The top-N operator
did hold unreserved rows, but was not in this plan. A heap dump then showed 132 MB in the write buffers of finished runs. With those freed, four runs had no OOM.

**The Raft library's buffer pools** kept 394 to 504 MB per node after bulk writes. A pool size of 1 left 277 to 377 MB. Without pools it is
26 to 41 MB. Each append then allocates its buffer, so that went from 1 MB to 64 kB. The cost for commits and snapshot copies was not measured.

**Clients that do not read** delay dashboards by G1's pauses. The first guess, formatting rows without a permit, changed nothing. The slowest queries had under 1 ms of queueing
and under 25 ms of CPU. Runs with 0.40 and 0.93 s of collection had a p99 of 0.36 and 0.68, and a logged run had a full collection of 0.27 s. G1 was not tuned.

## Open

- Many bursts exceed 3 times the normal p99. Those above 2 s were not traced.
- `statement_timeout` came up to 4 s late with 60 large arrays. The large `VALUES` lists took 56 s under a timeout of 20 s on the ZGC node.
- An OOM outside a statement still halts the node, and the budgets for queries, writes and the cache add up to more than the heap. No case filled them all at once.

[dashboard_stalls.md](dashboard_stalls.md) and [heap_shares.md](../cluster/heap_shares.md) follow these up.

## A second independent check

A model that wrote none of the fixes tried about 110 more cases, which are in `bench/analyst_mistakes.py`. Three of them ended nodes, and three more
exhausted a heap. The final pass, on commit b230b5b6, had no exit and no OOM. It repeated the failures and ran 18 further cases, not all 110.

The cluster and tables were those above, with pauses of 0.1 s and a load average near 30. The normal p99 was 0.02 to 0.03 s. Timeouts were 5 s at first,
and 10 to 25 s later: `range_lists` passed at 5 s and failed at 25, so raise `TIMEOUT_SECONDS` in `bench/careless_cases.py` to repeat these.
Each cell is one run.

| Case | Before | Cause | Final pass: outcome; p99 |
|---|---|---|---|
| `concatenated_columns`: 40 clients, 300 terms | **Two nodes exit** | Each function call kept an unreserved result vector | Timeout; 0.08 |
| `views_of_pasted_lists`: 3.3 MB each | At 55 views, no metadata leader for 40 s; **a node exits twice** | The catalog had no size limit, and its snapshot is one array | 54000 at the sixth; 0.12 |
| `wide_table_samples`: tables of 1,500 columns and 600 rows | At 231 tables, **all nodes exit** | Statistics took 7 MB of heap per table, with no total | 240 succeed; 0.41 |
| `range_lists`: `string_agg` over all earlier rows | **OOM** | A range self join built its results without a reservation | 53200; 0.16 |
| `wide_exports`: 100 slow readers of `COPY` | **OOM**, 15.6 | 1,380 MB live, mostly decoded batches, against 596 MB reserved | 53200 or timeout; 0.44 |
| `wide_table_copies`: 80 clients | **OOM**, 9.9 | With 40 clients, 1,018 MB live against 262 MB reserved | 53200 or timeout; 0.44 |
| `array_overlap`: `&&` of 200,000 elements | Still running 35 s after its timeout | Quadratic, with no cancellation check | Succeeds; 1.17 |
| `window_arrays`: `array_agg` over 2.7 million rows | 9.2 | No cancellation check between the rows of a batch | 53200 or timeout; 2.8 |
| `unpivot`: 30 clients, `LATERAL (VALUES ...)` of 1,500 columns | 10.5 | `DomainPushdown` had no cancellation check, and held the carrier threads | Timeout 6.7 s late; **9.9**, and **82** under a timeout of 60 s |

With one cancellation check in `DomainPushdown`, which b230b5b6 lacks, `unpivot` had a p99 of 0.29 under the 60 s timeout, which came 0.21 s late.
The directories that the views and the statistics had left both opened with their fixes. The second still had 420 to 560 MB of live heap per node.

The three exits of the first check did not recur: the 1 MB default succeeds on 2,000 rows (0.36), the 10,000 fractions reach a timeout of 100 s (0.44), and
the 20 MB messages succeed or get 53200 (0.09).

The 18 further cases, from `recursion_with_window` to the end of the file, had a timeout of 10 s:

| p99 | Cases |
|---|---|
| Up to 0.2 | Recursions with a window, in cursors and in `DELETE`; `array_chain`, `case_per_column`, `nullable_not_in`, `sliding_lists`, `running_medians`, `rollup_lists` |
| 0.3 to 1.2 | `merge_without_key`, `recursion_distinct_paths`, `row_arrays`, `natural_self_join`, `replicated_copies` |
| 1.7 to 2.2 | `correlation_matrix`, `contended_reloads`, `union_of_wide_tables` |
| 9.9 | `unpivot` |

The freight benchmark ran on all three nodes for 420 s beside the final pass (but not beside `wide_table_samples`), with 450,000 shipments, 200 queries a minute,
5 writes a second and the cache on. Its 1,272 dashboard queries had no error, a p50 of 43 ms and a p99 of 1.8 s. Writes had a p99 of 5.5 s. The audit found
none of 2,446 inserts wrong; the benchmark's answers were not verified. No answer of the two checking clients was wrong.

**The wrong guess** was that new code would fail. No case of recursion, the plan cache or forwarded exchanges (forced on three nodes) ended a node or
exhausted its heap, and neither did 40 ADBC clients that ingested, read or listed the catalog. The exits came from state that was limited per item, but not in total.

**Open**

- Most bursts still exceed 3 times the normal p99.
- Timeouts came over 1 s late with `wide_exports` (1.4 s) and `union_of_wide_tables` (1.2 s). On earlier builds, and not repeated, so did those of
  `long_union` (8.7 s), `pasted_statements` (5.1 s, with a p99 of 3.9) and `many_numeric_expressions` (2.4 s).
- On b941b1c7, and not repeated, the p99 was 3.1 with `recursion_burst`, 3.2 with `doubling_ctes` and 2.3 with `schema_browsers`.
- The message of 22P02 contained the whole invalid value, also one of 20 MB.
- The nodes ran without a warm-up, so its replay of recent queries was not tried.

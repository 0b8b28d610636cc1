# Why careless statements delayed dashboards

[careless_use.md](careless_use.md) left stalls of up to 14 s untraced, and timeouts that came 36 s late.

## Method

`bench/measure_careless_use.py` runs the cases of `bench/careless_cases.py` beside two dashboard clients and a writer, all on one node. Most have a
timeout of 5 s. A CPU profile does not show who refuses to yield, so a sampler logged the stack of each virtual thread that stayed mounted for 300 ms, or ran while all
four carrier threads were busy. The machine had 32 cores and a load average of 15 to 75, and each figure is one run, so differences below a factor of two mean nothing.

## Causes

One node with `--memory 2g`, pinned to one CPU, under ZGC, which small nodes then used. The first four rows were measured with one build that had all four fixes.

| Case | Cause | Fix | p99, s | Timeout late by, s |
|---|---|---|---|---|
| 40 `IN` lists; 40 messages of 20 MB | The search for passwords read all of each *refused* statement. Decoding took no permit. | It reads 32 KiB. Large messages take a permit. | 2.7 to 0.17; 2.5 to 0.97 | 2.2 to 0.14 |
| `VALUES` of 200,000 rows | No checkpoint in the tokenizer, the tree builder or folding. Parsing and execution each had the whole timeout. | Checkpoints; one timeout; a trimmed parse tree | 2.0 to 0.28 | 15.8 to 0.3 |
| 20 index builds | Each sampled the keys of all 20 indexes, on a carrier thread | Each samples its own, on the encoding pool | 8.7 to 0.68 | 8.8 to 0.34 |
| Numerics of 120,000 digits | `new BigDecimal(String)` is quadratic | Parsing by halves | 0.77 to 0.14 | |
| 50 readers of the slow-query log | Short queries always went first, so a closed loop of them starved all others | After 50 ms they leave half of the CPU | 8.2 to 0.97 and 0.34 | |
| 60 arrays of 500,000 ids | A read from a fast client never blocks | It yields every 256 KiB | 1.1 to 0.39 | |
| 60,000 conjuncts | A quadratic search for duplicates | A hash set | | 62 to 0.1 |
| `@>` on 300,000 elements | Quadratic | Binary search | | Over 100 to 0.05 |

The wrong guess was that slow plans caused the longest stall. By themselves they gave a p99 of 0.37 s; the log readers beside them did the rest.

A checkpoint in `ScanFilter` made every random query time out. Its task yielded under the lock of a shared scan, and the tasks that blocked on that lock held all permits.
Checkpoints under that lock no longer yield, and the scheduler lends one more permit for each second without progress.

Under G1 a virtual thread cannot park with a stack above half a region. With regions of 1 MB, 17 of 20 concurrent plans of 250 subqueries failed with 54001 when they yielded; with 2 MB none did.

## Results

G1 and `--memory 2g`. A cell is the dashboards' p99 in ms, which with under 100 queries is the slowest, and in parentheses the seconds by which the latest timeout was late.
*Before* is commit e979051c, and *after* 80eaca19, or c1051d1b where marked \*.

| Case | 3 nodes, before | 3 nodes, after | One pinned node, after |
|---|---|---|---|
| `normal` | 63 | 52 | 52 |
| `small_tables` | - | 91 | 352\* |
| `cursors` | - | 38 | 48 |
| `unread_results` | - | 645 | 700 |
| `joins` | 404 (0.3) | 477 (0.1) | 839 (1.0) |
| `chained_ctes` | - | 73 | 180 (0.0) |
| `nested_cases` | - | 35 | 143 (0.0) |
| `serial_arrays` | - | 336 | 159\* |
| `slow_patterns` | - | 237 (0.0) | 144 (0.0) |
| `capturing_patterns` | - | 21 | 51 |
| `unnest` | - | 72 | 130 |
| `wide_values` | - | 905 (0.0) | 1,047 (0.0) |
| `window_strings` | - | 77 (0.0) | 76 (0.0) |
| `wide_value_sort` | - | 275 | 163 |
| `wide_row_sorts` | - | 128 (0.0) | 154 (0.0) |
| `disconnections` | - | 37 | 219 |
| `all_connections` | - | 26 | 49 |
| `prepared_statements` | - | 87 | 87 |
| `large_arrays` | 1,640 (1.4) | 862 (0.2) | 495 (0.5) |
| `in_lists` | 1,352 (1.3) | 764 (0.0) | 559 (0.1) |
| `long_cases` | - | 281 (0.1) | 181 (0.1) |
| `long_concatenations` | - | 75 (0.0) | 237 (0.3) |
| `long_filters` | - | 436 (0.6) | 5,228 (3.4) |
| `values_lists` | 1,046 | 922 | 2,055 (0.1) |
| `values_inserts` | 1,808 | 1,633 (0.3) | 859 (0.7) |
| `large_messages` | 811 | 87 | 339 |
| `numeric_products` | 303 (0.0) | 440 (0.0) | 60 (0.0) |
| `numeric_roots` | 266 (0.0) | 34 (0.0) | 152 (0.0) |
| `percentiles` | - | 294 (0.0) | 113 (0.1) |
| `string_aggregates` | 354 (0.2) | 294 (0.3) | 584 (0.5) |
| `binary_copies` | - | 290 | 477 |
| `wide_copies` | - | 215 | 970 |
| `table_copies` | - | 632 (0.1) | 448 (0.2) |
| `index_builds` | 1,037 (0.3) | 171 (0.2) | 422 (0.2) |
| `returning` | 2,153 (0.1) | 1,143 (0.2) | 447 (0.2) |
| `wide_row_exports` | - | 623 (1.7) | 364 (0.5) |
| `wide_row_copies` | - | 202 (0.1) | 226 (0.3) |
| `wide_row_joins` | - | 167 | 167 (0.1) |
| `slow_plans` | - | 421 | 377 (0.2) |
| `log_readers` | 3,889 | 435 | 288 |
| `plans_and_log_readers` | 5,549 (0.1) | 616 (0.1) | 462 (0.2) |
| `all_budgets` | 851 (0.2) | 647 (0.3) | 350 (0.0) |
| `endless_recursion` | - | 789 (0.0) | 642 (0.1) |
| `numeric_logarithms` | - | 53 (0.0) | 61 (0.0) |
| `large_delete` | - | 26 | 111\* |
| `long_transaction` | - | 79\* | - |
| `many_tables` | - | 104\* | - |

No node exited or logged an `OutOfMemoryError`, and no answer was wrong. On the pinned node, one statement of the dashboards or the writer got 53200 beside `wide_copies`.
In the second that began 1 s after a case's last statement had ended, the carrier threads of all nodes used under 0.01 s of CPU.

## Open

- On 3 nodes, 18 of 46 cases are within 3 times the normal p99, 34 within 500 ms, and 2 above 1 s. The coordinator had about 60 G1 pauses of 0.3 to 1.5 s, which is
  the range of these delays. In an earlier run, those above 450 ms were mostly mixed collections that ran out of free regions. A parse tree of 200,000 rows is hundreds of megabytes of small objects.
- 200 statements that arrive together each parse and plan for up to 10 ms without a permit, in order of arrival.
- `long_filters` took 5.2 s once on the pinned node, and 0.3 and 1.3 s in two other runs. That was not traced.
- The delay of `wide_row_exports` includes the client's reading of buffered rows.

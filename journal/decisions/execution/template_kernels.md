# Operator time of the templates on an index

## Problem

At 2 TB, q02 took 2.0 core-seconds and set the dashboard's p99. Local measurements had not shown why, because they ran without writes.

One node with 8 shards reproduces a shard's share: 625,000 shipments a day give the rows, lanes and customers of 8 shards in 64. It was planned as for 64
nodes, with statistics multiplied by 8, after 15,000 of the benchmark's writes. `--one-in 8` would give each shard of an index 8 times too many keys.

## Result

The figures are CPU milliseconds per shard in profiler samples of operators, over executions 51 to 100 after a start. `e979051c` and `6be6c8fe`
alternated, each on its own load of the data. The machine was busy, so differences below 15% mean little.

| Template | Before | After | Changes |
|---|---|---|---|
| q01 | 3.0, 3.3, 3.6 | 3.2, 3.7, 3.3 | None |
| q02, a day with updates | 11.6, 11.9, 12.1 | 9.2, 10.8, 10.1 | Keys, slices and bounds by run |
| q02, the day with inserts | 23.4, 25.5, 27.4 | 15.3, 16.8, 15.6 | Also interleaved runs |
| q03 | 6.2, 5.9, 6.4 | 3.2, 3.5, 3.2 | [Summaries by carrier](../storage/stored_summaries.md#a-second-column), inversions by page |
| q06 | 6.5, 6.6, 6.6 | 3.9, 4.1, 3.7 | Summaries by service level |
| q07 | 3.5, 3.3, 3.4 | 3.4, 3.6, 3.4 | Summaries by carrier |
| q08 | 2.3, 2.1, 2.3 | 1.9, 1.9, 1.7 | NULL lists |
| q10 | 3.2, 3.7, 3.5 | 3.0, 3.1, 2.6 | Packed search, lookups by run |
| q13 | 22.5, 22.5, 22.8 | 19.4, 19.0, 17.3 | Lookups by run, reversed sort, slices by run |

At 2 TB, one run of `356ad13a` took 1.21 core-seconds for q02, 0.45 for q06 (1.3 before) and 0.40 for the mix. That build also has cheaper messages.

## Each change

These are single profiles before and after.

| Change | Before, ms | After, ms |
|---|---|---|
| **Interleaved runs.** Inserts fall between the loaded rows of their day. Past one split in 32 rows, the join sorted all its input. Now it copies and merges only the runs that interleave. | The join, by `EXPLAIN ANALYZE`: 28 | In samples: 5.5 |
| **Inversions by page.** A block lists about 70 late rows, so selecting by block cost 22 ns a row. | q03's late scan: 1.83 | 0.84 |
| **NULL lists** decide `IS NULL` and `IS NOT NULL` without decoding values. | q08's scan: 0.76 | 0.49 |
| **Packed search** compares all codes of a word at once. | q10's selection: 0.65 | 0.30 |
| **Lookups by run** in sparse hash tables, and **reversing** an input that ascends in a descending sort | Not measured apart. The local keys are 8 times denser than the real ones. | |

## Failures

- q02 was projected at 6.5 ms. Its loops take 2 to 3 ns a row where 1 was expected, probably because about 30 MB pass through memory: the spool, three
  passes over it, and the prefix sums.
- Joining chunks of keys whose prefix sums fit the cache (commit "Merge the runs of a self join in chunks of keys") took 3.7 ms against 3.3. One key has
  40% of the rows, and the parts of left batches must be copied.
- Reusing the scan that estimates run lengths could save about 2% of the mix, but loses the pruning of segments by runtime filters. The estimate now samples 32 segments instead.

## Open

- No method has over 4% of the mix's operator time. A query allocates 3.3 MB per shard.
- q02 spools a sum and a count for each row, although only the totals need them. Removing them would save about 15% (estimated).
- One worker merges the totals of all slices besides its own share. At 2 TB, q02's busiest node took 53 ms and the median node 18; the rows differ only 1.16-fold.
- q11 formats each tracking code twice in order to hash it, which is over half of its samples. q14 spends about 200 ms on one worker.

# Summaries in segments

The heaviest dashboard scans read 30 days, 2.3 million rows on each shard, for a sum per lane or for the 3.6% of shipments that were
late. Partitioning by lane (an index) and stored sums per lane and day competed as the remedy. Both were built.

Operator CPU ms on one shard with one core, cache off, on an otherwise idle machine. Three alternating runs of the commit "Store key
summaries, inversions and patched differences in segments" and its parent; answers were equal. *Table* is one of 64 shards by id.
*Index* has as many rows, and about as many lanes as one of 64 shards by lane.

| | Without | With |
|---|---|---|
| Table: sum and count by lane | 12.7, 12.5, 14.8 | 8.8, 11.0, 9.9 |
| Index: the same | 7.1, 7.9, 8.8 | **1.0, 1.0, 1.0** |
| Table: late rows with lane and carrier | 9.9, 9.8, 10.8 | 3.5, 4.2, 3.9 |
| Index: the same | 9.1, 9.4, 11.2 | 3.2, 3.6, 3.7 |
| Index: lane `NOT IN` 200 constants, decided per run | 7.2, 7.4, 9.6 | 4.4, 5.0, 4.2 |
| Table: q01 | 24.1, 24.1, 32.8 | 17.8, 19.3, 17.2 |
| Table: q02 | 28.0, 27.3, 33.7 | 26.2, 28.8, 27.1 |
| Table: q03 | 16.6, 16.1, 18.4 | 10.0, 11.5, 10.9 |
| Table: q09, which uses none of them | 4.8, 4.7, 4.9 | 4.9, 5.4, 5.3 |

Summaries alone gain a fifth, because a table's shard has only 6 rows per run, and they leave the exchange as it is. In an index a run has
90 rows, and the two together gain twelvefold. So both are on. The table's files grew by 1.2%: its summary takes 9.5 bits per row, and
the new encodings save most of that.

With evicted pages, q01 on the table read 2.0 MB instead of 6.5, and q03 4.2 instead of 9.4. On a busy machine their CPU time fell from
42 to 32 ms and from 36 to 30, and their elapsed time not at all.

The costs, from three alternating runs of `StorageBenchmark` against version 0.1.0, in ns per row: encoding rose from 359-480 to 471-491.
The smaller encodings decode more slowly: `lane_id` 0.31 to 0.50, the id 0.7 to 1.2, and `shipped_at` 1.0 to 1.4. An update rose from
150-160 to 168-204 µs.

## Decisions

- **A worker chooses, not the optimizer.** Whether a summary exists depends on the segment. A scan computes runs itself for recent
  rows and other segments, so the aggregation above it has one input shape.
- **Deleted rows are subtracted.** At first a block with a deleted row was read row by row. At 25 updates a second, that would be nearly
  every block of the last days within minutes. This change was not timed by itself.
- **Inversions, not differences.** Storing `delivered_at` relative to `promised_at` still decodes one column for every row. The list of
  late rows takes under one bit per row. Copies of their small integers were added afterwards, because the scan still checksummed every block of the
  carrier column; with them, `StorageBenchmark` scans for late rows in 0.37-0.46 ns per row, against 3.3-3.4 in version 0.1.0.
- **Patched differences, and runs from 12 rows on.** The lane index of three days on 64 shards takes 10.5 bytes per row. In bits: cost 18.1,
  `shipped_at` 15.8, row id 14.5, shipment id 11.7, carrier 11.6, `delivered_at` 4.5 (mostly NULL there), summary 1.7, lane 0.4.

## A second column

On 192 machines, q06 spent 1.05 of its 1.5 core-seconds on aggregating a week by lane and service level, and q03 0.36 of 0.9 on the week's
pairs of lane and carrier. Such summaries had been rejected, because the rows outside them form no runs. That is true, but those are only
the recent rows and small segments.

| Summary in the lane index | Rows per run | Stored | Sampled CPU ms per shard ([method](../execution/template_kernels.md)) |
|---|---|---|---|
| By service level | 35 | Counts, sums and extremes | q06: 6.5-6.6 before, 3.7-4.1 after |
| By carrier | 6.6 | Counts | q03: 4.4 after, in one run, against 5.9-6.4. q07: no gain |

The index grew by 5.6%. Sums by carrier would have added about 5 bits per row (calculated), and no template needs them. The effect on the
load time was not isolated. Sorting the rows by the second column instead would cost range joins their order by time.

q07 gains nothing because it first excludes the lanes with a NULL carrier, and the remaining lanes have almost no repeated pairs.

## Not built

| Idea | Why not |
|---|---|
| Unpacking with the Vector API | 0.20-0.26 ns per value against 0.54-0.74 in a loop by itself, on a busy machine. But unpacking was 4% of a data node's CPU before summaries, while the JIT compiler took 19%, and the API needs an incubator flag. |

A first test of cold reads showed one page fault per page, in both builds. It had evicted pages within the 10 s for which a segment
assumes that they are still in memory.

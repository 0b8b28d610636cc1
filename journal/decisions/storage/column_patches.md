# Patches to single columns, against deletes and inserts

## Problem

An update of two columns deletes and inserts a whole row in the table and in each index. Compaction then writes it about six times, and scans meet dead rows and small segments.

## Prototype

Commit 18842e82 has `ColumnPatches` and `ColumnPatchBenchmark`. A patch is a position, a version and a value, listed by block beside the segment, and overlaid after decoding.
A segment is rewritten once it has a patch for every fourth row. Both designs got the same 4,000 updates a round of one `bigint` column in ten, on 2.5 million rows, and every scan compared their sums.
These are thread CPU times of one run on a busy machine, in rounds 250 to 750.

| | Delete and insert | Patches |
|---|---|---|
| Apply, per row | 3.6 to 3.8 µs | 0.5 µs |
| Compaction, per row | 3.7 to 4.6 µs | 0.8 to 1.3 µs |
| Sum of another column, per row | 4.7 ns | 2.1 ns |
| Sum of the updated column, per row | 4.5 ns | 2.6 ns |
| One clustering key over 30 days | 1.28 ms | 0.29 ms |

Patches win on every line. The prototype has no NULLs, text, pending patches, recent rows, checkpoints, block ranges, summaries or inversions, so its figures are lower bounds.
The product still deletes and inserts, because those parts are not built.

# Patches to single columns, against deletes and inserts

Deletes and inserts stay. Patches took about 5% less node CPU under the live load, which does not pay for a second representation of rows.
Their code is in commit 7465a0af, which 7688b35a reverts. It was measured and tested on 5442903a; 7465a0af is that change carried over, and was not built.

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

## Design

A patch is only another representation of a delete and an insert with a successor id. The log keeps both, and adds a mask of the changed columns, which the gateway finds by comparing all old values.
A replica patches where one prepare has a row with a mask and the delete of its predecessor. Every other combination, such as an index row that moves, needs no special case.

| Part | How it meets patches |
|---|---|
| Conflicts | A stored row and its patches are consecutive row versions. `RowSearch` returns the stamps of one version, so the checks are unchanged. |
| Scans | A scan that reads a patched column gets a view of the segment, with wider statistics and an extended dictionary. Any other reads the file as before. |
| Visibility | A prefix of the append-only log, found by binary search, and a bitmap of the later entries |
| Inversions | Patched rows are excluded from the stored ones. `PatchedInversions` compares each patch once. |
| Cached aggregates and digests | A key holds its selection of patches. A correction reads the changed positions under the old selection and under the new. |
| Index builds | Scans of changes return the superseded versions as further views |
| Compaction | It absorbs the patches through its horizon, and moves the others. Its bytes do not depend on whether a row was still recent when it was patched. |

Keeping the row id would have saved a column and the search of earlier generations, but conflicts and index builds would have needed new rules.
Copy-on-write pages of current values would have allocated an estimated 1 to 2 kB per patch.

## Measurements

The product gains far less than the prototype suggested. All runs are single, indicative, and on a machine with a load average near 90.

`ChangeStreamBenchmark`, two simultaneous runs, means of rounds 120 to 480:

| For each changed row | Delete and insert | Patches |
|---|---|---|
| Apply | 11.9 µs | 14.9 µs |
| Compaction | 12.4 µs | 3.7 µs |
| Checkpoints | 0.8 µs | 1.2 µs |
| Bytes written, in loaded rows | 9.2 | 2.8 |
| Bytes per live row at the end; 61 when loaded | 74 | 67 |

Two single nodes at once, two shards of 83,000 rows a day, 3,000 changed rows and 40 portal queries a second, and 120 templates a minute, for 92 s after 206 s:

| | Delete and insert | Patches |
|---|---|---|
| CPU in Convoy's code | 23.3 s | 22.9 s |
| Of that: apply; compaction; scans | 1.8; 1.4; 5.0 s | 2.1; 0.6; 4.8 s |
| Garbage collector | 1.4 s | 0.8 s |
| Core-ms per portal query; per dashboard query | 3.7; 30 | 3.0; 31 |
| Core-ms of p02; of q03 | 5.9; 42 | 3.5; 63 |

Both sides looked up all columns of an updated row, which the earlier code does not, so this flatters patches by about 1.6 µs a row.
An earlier pair at 5,000 rows a second ran one after the other. With patches it missed the rate and took 1.5 times the CPU; without, all limits held. The first node got only 1.1 of its four cores, so the cause is open.
Its checksums and 160 sampled answers were right.

The prototype's ids were consecutive, so it searched no tree. That search is half of apply, in either design. A quarter of the changes are inserts and deletes, which patches do not help.

## Decision

Two warm single nodes took the live load in turns: 5442903a without patches, and with them. Each had two shards of 83,000 rows a day, 100 portal queries a second and 400 templates a minute.
The figures are the node's CPU seconds in 40 s, without the JIT compiler, at a load average near 40. Answers were not checked.

| Changed rows a second | Delete and insert | Patches | Of that, compaction | Core-ms per dashboard query | Per portal query |
|---|---|---|---|---|---|
| 6,000 | 44.1 | 37.8 | 1.8; 0.4 | 30.5; 18.8 | 3.2; 1.8 |
| 6,000 | 45.7 | 40.9 | 1.2; 0.7 | 22.5; 14.5 | 2.6; 1.9 |
| 6,000 | 40.6 | 44.1 | 1.3; 0.4 | 17.2; 17.6 | 1.7; 2.1 |
| 10,000 | 57.0 | 54.4 | 2.4; 0.8 | 18.3; 16.3 | 2.1; 1.7 |
| 10,000 | 56.2 | 55.2 | 1.9; 0.6 | 19.3; 16.6 | 2.0; 1.8 |

The compiler was still busy in the first pair, and a build ran beside the second run without patches. The last two pairs have the target's rate for each shard, and are the most reliable.
There patches save 3% in all, and 12% of a dashboard query; q03 takes a third more. With apply and compaction counted for three replicas, the estimate is 6%. The earlier run at 1.5 times the CPU did not recur.
`UPDATE ... FROM` of one column in 40 took 144, 134, 151 and 162 µs a row, and with patches 147, 149, 170 and 157.

So patches are slightly faster. Against them stand 2,700 lines, the gaps below, and a rule that every reader of segments would have to follow: a file without its delete marks would no longer be its rows.
Backups of whole segments, resharding and cached aggregates all rely on that. Compaction is 4% of the node's CPU, and the search for a row costs the same in both designs.
Measure again if compaction exceeds a fifth.

## What patches still lack

1. Exported segments, resharding and partial retries do not handle them.
2. Patch numbers in tables with summaries. `CorrectedSummary` must then add the difference of each patch. Until then a patched `status` also disables its subkey summary.
3. Read only the assigned columns of an updated row. Its address now has all, which costs wide tables and large updates most, and has not been measured.
4. Log only the changed values. Replicas decode whole rows to keep two columns.
5. Bound the heap under a retained snapshot. Patches count toward the limit of delete marks, but take five times as much, and small transactions are never refused.
6. A long open transaction stops the prefix, so each scan of that segment tests the stamps after it. Each checkpoint writes all patches.
7. Distinct counts ignore patched values until a rewrite.
8. No cluster version guards the masks: a node of an earlier build of version 4 would ignore them, and its segments would differ.

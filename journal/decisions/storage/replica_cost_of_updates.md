# What an update costs a replica

All figures are thread CPU time on a machine with a load average of 45 to 90. They are indicative, and only runs made side by side compare.

## Problem

The budget is 16 µs for each changed row and replica, for a table and two indexes. `ChangeStreamBenchmark` (45 days of 83,000 rows, 5,000 changes a round in prepares of 35)
measured about 48. Apply was mostly cache misses. An updated row got a new id, and compaction returned it to its day, so each day's id range came to cover all ids, and a delete searched every day.

## Result

Rounds 1,200 to 1,800 of two simultaneous runs: commit ac66f2de with `-Dsuccessors=false`, and 8620f987.

| For each changed row | Before | After |
|---|---|---|
| Apply | 33.9 µs | 17.2 µs |
| Compaction; its planning; checkpoints | 13.0; 0.5; 0.7 µs | 13.1; 0.6; 0.8 µs |
| Lookup of six columns, on one replica | 13.0 µs | 12.6 µs |
| Bytes written, in loaded rows | 10.0 | 10.1 |
| Bytes per live row: loaded; round 120; round 1,800 | 61; 71; 90 | 61; 68; 83 |
| One key of an index over 30 days | 1.11 ms | 0.73 ms |

The budget is missed by a factor of two. One node under the live load, with prepares of about 200 rows and in its second minute, spent 8 µs in apply and 3 in compaction.

## Changes

| Change | Effect by itself |
|---|---|
| Successor ids (`RowIds`) stay in their day's range and need no key check | Apply 27 to 22 µs |
| Decoded inner tree nodes, a hash index of recent rows, one copy of the segment tree per prepare, Bloom filters for scattered ids | Together, apply 20 to 13.5 µs |
| Radix sort of only the differing bits; no copy of short row ranges | Compaction 11.1 to 9.7 µs |
| Row ids stored by group | 79.5 to 74.8 bytes per live row in round 360 |
| Flushes of 8,192 rows, sketches by register, three small segments per day in place of eight | No net change in compaction; the further merges used what the others saved |
| Summing differences for a single row | 0.7 µs for a block in place of 2.3 |
| A filter of marked positions; row lists read without boxing | Within the noise |
| `KeyBank`, at 1 and 10 million `uuid` rows | Lookups grow 1.3 times in place of 2.1. One lookup and three replicas grow 1.16 times in place of 1.35. |
| `DeletedRange` | A delete of 390,000 rows with two indexes sent 10.4 MB from its gateway, and now under 1.6 MB, the limit of its test |

Compaction writes each row six times, at about 40 ns a value, and no function has over 5% of that.

The first version skipped the key check of every successor. A large `MERGE` could then delete a key, insert it, and send the successor in a later prepare (errors-1).
Now only the successor of a row that the same prepare deletes is exempt.

## Options not taken

| Option | Reason |
|---|---|
| An update keeps the same row id | A stale delete would hit the new row, and an index build could not tell the two apart |
| The leader logs positions for its followers | Replicas compact at their own times, so positions differ |
| Verify a block once, and then read single values from the mapping | A page may be evicted and read again. The copy and checksum are a third of a lookup. |
| Splits with fewer outputs (at most 24) | A quarter fewer segments, but no cheaper, and scans were slower |
| Key trees that name only the block | An estimated 1.4 of the 3.5 bytes per row saved, for 2 µs more per lookup |

## Next

- [Patches to single columns](column_patches.md) gained little. [A later entry](cached_blocks_and_dense_keys.md) follows up the other points.
- With a retained snapshot, each checkpoint writes all marks since: 1.4, 2.6 and 3.6 µs per changed row after 120, 240 and 360 rounds. Apply and compaction stay level.
- A lookup still visits the header of every segment whose key range overlaps. Random `integer` keys use no bank.
- `COPY` took 10% more CPU than at 8e48acdc in one pair of runs. The trees are 3.4% of its profile, and the key check 5%.

# Cached blocks, delete marks and dense keys

All figures are CPU time at a load average of 40 to 55, and indicative. Those of `ChangeStreamBenchmark` are from single pairs of simultaneous runs, for each changed row.

## Problem

A replica spends about 22 µs on a changed row of a table with two indexes, against a budget of 15. Copying and verifying whole blocks was 40% of a key lookup.
Checkpoints under a retained snapshot made an object for each delete mark. The median load took 21% longer than at 8e48acdc.

## Kept

| Change | Effect |
|---|---|
| Marks are compressed and checkpointed as arrays | Checkpoints under a retained snapshot, in rounds 120 and 240: 1.05 and 0.92 µs, from 1.29 and 1.51. They still write every mark. |
| `DenseValues` sorts and checks keys by a bitmap; inversions are found without branches | Together, compaction 9.6 to 9.0 µs. Encoding did not change in the benchmark, whose keys ascend. |
| Eight independent probes in each step of `LeafDirectory`; two streams fewer in each prepare | Within the noise |

Loading 1.5 GB with indexes into one warm node took 41.1 and 34.2 CPU seconds, and beside it 40.6 and 35.6 at 8e48acdc. The first load into each new process took 47 s against 29 s of wall time, and 48 against 80 CPU seconds.
The cause of that difference is open; three nodes were not measured.

## Failed

| Attempt | Result |
|---|---|
| A heap cache of verified blocks and block directories (commit 0527966b) | Lookups took 8.0 in place of 9.8 µs in the benchmark. Switched on and off in one live node, they took 2.0 and 2.0 s with it, and 1.8 and 2.0 without. Copying halved, but the cache held only about half of the blocks, and reading a cached value misses the processor's cache too. Wide tables were not measured. |
| Merging mark runs from 4 in place of 16; a shortcut from a segment to its tree | Apply 9.8 against 9.4 µs |
| Rewriting a segment at 33% of deleted rows in place of 20% | Compaction 7.8 against 8.5 µs, and 8.0 against 8.6 rows written; too little for more deleted rows in every scan |

## Ten times the rows

With a composite key of `uuid` and `integer` and 40 columns, at 1.2 and 12.5 million rows, one lookup and three replicas take 92 and 125 µs: 1.36 times. That run had the block cache. Checkpoints grow most, from 1.0 to 3.8 µs.

## Next

- The search by row id is over half of apply, and adding marks a fifth. Both are chains of cache misses. Searching all segments of a prepare in stages would overlap them.
- Each checkpoint links every segment.

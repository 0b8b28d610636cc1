# Hash aggregation and hash joins

## Problem

Scans feed aggregations and joins, and those take most of the CPU time of the freight mix. A general hash table costs 40 to 60 ns
a row on q01's inner side, against a budget of about 5. The operators must also spill, and must not turn quadratic on a key that
holds 40% of the rows.

All figures come from a shared 32-core machine whose load average was mostly 40 to 150. They are CPU times, from a sampling
profiler on one node (8 cores, 45 million shipments) or from single-thread loops. Identical runs differ by 20%, and at times by
2 times. Where several changes landed together, the gain of one is the change in its own frames of the profile.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Index of a key | Adaptive. Columns are packed into one long, with text numbered through its dictionary. That long addresses an array if the range is dense, else a table of 8-byte slots. Only wider keys are compared column by column. | Choosing from statistics: they are wrong exactly when it matters, and filters change the range. |
| Spilling an aggregation | Freeze the table and partition the rows of new groups. No state is serialized, and frequent keys stay in memory. | Spilling states: a codec for every aggregate. |
| Spilling a join | Recursive partitioning, 32 ways. A partition that does not shrink is joined in blocks, with one state byte per probe row. | |
| Existence with a residual, built on the right | Rounds that give each undecided probe row a share of one batch of pairs. | |
| The same, built on the left | One probe row at a time, unlinking decided build rows. | Rounds: the first batch would walk a frequent key's chain 2,048 times. |
| `IN` with NULLs | One lookup for TRUE, and two passes over only the rows with a NULL operand. It covers residuals, several columns and both build sides. | A NULL flag per key, which is wrong for rows and residuals. |

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Runs of equal keys: one lookup per run, sums as differences of prefix sums | Sum and count by lane, ns a row (unclustered against clustered input) | 3.0 | 1.5 |
| Vectorized search for the ends of long runs, and vectorized sums | q01, ms in those frames | 48 | 27 |
| 8-byte slots that hold a bijective tag, instead of 16-byte slots | Distinct (lane, carrier), ns a row | 17-18 | 12 |
| Widening a hashed multi-column key by 6 bits at a time | The same, one day of one shard in 64 | 22 | 12-13 |
| The same | Seven days | 11 | 11 |
| Runtime filter: a vectorized clamp, then a byte table | q03, ms in the filter | 99 | 20 |
| Dictionaries kept through exchanges | q10, ms in text copying and hashing | 49 | no frame above 1.4 |
| Dictionary-encoding the build payload | A three-way star join by text columns, ms | 710 | 270-360 |
| Minimum and maximum without a branch | q06, ms in that loop | 24 | 15 |
| Reordering a batch with at most 8 groups into runs | TPC-H q1 at scale 3, ms in total | 647 | 504 |
| The same | q06, ms in accumulating | 33 | 31 |
| Top-N per key by insertion instead of sorting a buffer | q12, ms in its largest frames | 17 | 6 |
| Searching near the previous row's boundary | q02, ms in binary search | 161 | 90 |
| Semi joins with unique keys skip the match states | q13, ms in those frames | 111 | no frame above 13 |
| Sorting a percentile's values instead of its rows | Median by lane of 10 million rows, ms | 3,620 | 780 |
| The same | One percentile of all those rows | 5,340 | 300 |
| Transparent huge pages | q11, ms in total, two alternating pairs | 2,596, 2,376 | 2,186, 1,996 |
| Publishing the key range of a spilled build | q04 with a 4 MB limit | scanned and spilled all invoices | not timed |

Under a 128 MB limit q11 (10 million keys) takes 3,980 ms of CPU and spills 351 MB, against 1,743 ms in memory. With a 4 MB limit
all 14 templates still give the right answers.

## What did not work

- **Lockstep binary search**, 128 searches advancing one level per pass so that their cache misses overlap: 198 ms against 161 on
  q02. The probes of the frequent lane are nearly sorted and already hit the cache, so the bookkeeping was pure cost. On q13's
  random probes it gained a little (84 against 103).
- **A branch-free first pass in the array index**, which helps the hash table: 14 ms against 10 on q06, and 91 against 76 on q13.
- **Growing small hash tables fourfold**: 6%, within the noise, for up to twice the cache footprint.
- **Radix partitioning in memory**, 32 ways, in a throwaway prototype on 4 threads. A join of 1.3 million text keys per thread went
  from 64 to 100 ns a row, because its probes were already batched. An aggregation of 2.3 million rows into 560,000 sparse groups
  went from 45 to 25. That is the shape of TPC-H q18, which takes twice DuckDB's time, and it is the next thing to build. No freight
  template has it, and it needs buffers that drain into per-partition tables, or else a long input with few groups would spill.
- **A wrong guess**: selection loops ran 3 times slower in the server than alone, and the mitigation of speculative store
  bypass was suspected. It is not active. Alone, the fused loop takes 0.55 ns a row, two passes 0.8 and a bit mask 0.75 to 1.2. The likely cause is other
  processes on the same cores and caches.

## Millions of groups

Sparse keys cost over 100 ns a row and table, much of it in a branch-free loop that was meant to overlap its cache misses. It hardly did, probably because
the instructions that wait for each load fill the processor's scheduler. Nanoseconds a row in isolated loops, on a busy machine:

| Table | Hash, load and compare | Only load | Increment |
|---|---|---|---|
| 32 KB | 4.1 | 1.5 | 1.2 |
| 8 MB | 22 | 3.0 | 2.5 |
| 32 MB | 43 | 11 | 8.9 |

So hash tables, Bloom filters of text and large aggregate states are now loaded by a loop that does nothing else. Scattering one column 64 ways costs
3 ns a row, so radix partitioning of three columns would cost about what it still saves. It was not built. Two changes landed with the loops:

- A slot gives the group id only the bits that the key leaves. Keys of 35 to 47 bits no longer need a second miss in a copy of the keys, while the ids fit.
- A partial aggregate in which over half of the rows start a group is *frozen* at cache size. Dropping the table instead would send a frequent
  group's rows to one worker. In the first query below it returns 14.1 million rows instead of 11.9, and took 960 ms instead of 2,250.

Operator CPU ms on one node with 8 cores, the least of 5 runs, for three alternating starts of `85a70c1d` and `f519d89a`. The load average rose to 60, and
this time includes waiting for a core. The last two columns compare process CPU time with DuckDB's, from one alternating run of each build, and are less noisy.

| Query | Groups or keys, millions | Before | After | Speedup over DuckDB, before | After |
|---|---|---|---|---|---|
| Sum by two integers | 7.6 | 7,746, 4,315, 6,436 | 7,887, 2,275, 6,598 | 0.63 | 1.44 |
| Sum and count by three | 9.8 | 8,745, 5,877, 7,222 | 4,799, 3,328, 10,260 | 0.50 | 0.89 |
| Distinct pairs | 12 | 2,184, 1,808, 2,071 | 1,050, 928, 2,809 | 0.85 | 1.39 |
| Sum by text | 10 | 2,206, 1,309, 1,777 | 1,636, 1,311, 2,334 | 1.32 | 1.43 |
| Sum by the shard key | 19 | 1,393, 1,029, 1,182 | 1,007, 853, 1,600 | 2.24 | 2.47 |
| Join on two keys | 6.1 | 3,739, 2,824, 3,742 | 1,615, 1,876, 4,090 | 0.75 | 1.04 |
| Join on text | 6 | 1,971, 1,469, 2,269 | 1,401, 1,659, 3,960 | 1.22 | 1.24 |
| Join on the shard key | 15 | 1,228, 1,408, 1,297 | 953, 1,037, 2,082 | 4.18 | 4.72 |
| q11 | 11 | 1,287, 1,049, 1,137 | 901, 912, 1,843 | 7.35 | 7.54 |

The 14 templates, without indexes, are unchanged within the noise: the geometric mean was 99, 89 and 122 ms before, and 92, 93 and 85 after.

The goal of 3 times DuckDB is missed for the repartitioned aggregates and joins. What remains is spread out: 15 to 20% in probing after a collision, whose
branches are mispredicted, 10% in the loads, about 15% in growing arrays, and the copies of the exchange.

## Sixty-four workers

On 64 one-core nodes a worker has 78,000 rows a day, so partial aggregates reduce little, and a stream or a byte costs far more than
a row. The shape was reproduced in one process: 64 shards, 35 days of 5 million shipments, and a patched build that plans for 64
nodes, encodes local exchanges and builds each broadcast table per worker. Network CPU is not included. Times are the CPU
milliseconds of the worker and collector threads, the least of 16 runs (2 for q11), for three alternating pairs of `5d85c2e` and its
parent. The load average was 75 to 150.

| Template | Change | Before | After | Exchanged MB | Streams between 64 nodes |
|---|---|---|---|---|---|
| q01 | Dense keys index their states directly | 983, 969, 929 | 891, 889, 878 | 28 to 25 | Same |
| q03 | No second partial aggregate on the same keys | 827, 797, 769 | 889, 774, 736 | 4 to 6 | Same |
| q04 | Bitmaps instead of a hash table for existence tests | 547, 635, 480 | 125, 109, 113 | Same | Same |
| q05 | No aggregate below a semi join that filters the scan | 147, 147, 140 | 169, 154, 153 | Same | Same |
| q06 | `ExcludeKeysWithNulls`, with a bitmap over two keys | 1,155, 1,264, 1,048 | 472, 576, 494 | 49 to 16 | 3,850 to 1,800 |
| q07 | `ExcludeKeysWithNulls`, whose anti join skips blocks | 1,525, 1,549, 1,169 | 228, 216, 218 | 30 to about 7 | 3,225 to 640 |
| q10 | Bitmap for the mark join | 520, 468, 415 | 404, 392, 373 | Same | Same |
| q11 | `FindRepeatedKeysFirst` and `SingletonFilter` | 13,487, 13,388, 15,170 | 6,275, 5,911, 7,150 | 1,768 to 271 | 8,256 to 4,352 |

`BypassJoin` came later. It takes q10 from 3,314 streams to 1,866, from 32 to 28 MB, and the rows of its busiest join worker from
2.2 to 1.0 times the mean. Its CPU time was not compared.

- On one node with a million shipments a day, q10 first built its hash table on the 247,000 undecided rows. Charging the left build of
  an outer join twice gave 76, 77 and 54 ms instead of 97, 96 and 80. Without `BypassJoin` it took 74, 64 and 63 there.
- At 2 TB, q11's disjunction of two date ranges was estimated on the 2,048-row sample: 1.4 million rows instead of 55 million, so its
  exchange went to 10 workers. Overlapping ranges are now merged, and estimated by the histogram.
- First estimates of these gains were up to twice as high, because the baseline had run only 5 to 13 times and was not fully compiled.
- q03 and q05 did not gain. q03 spends 72% of its time in the scan. Direct addressing was expected to halve q01, but its profile is
  flat: 14% in updating states, 12% in allocating arrays, 17% in decoding.
- `ExcludeKeysWithNulls` gains only where the compared column has NULLs in most keys. At first it made q06 slower (1,800 ms against
  1,300): the anti join on two keys used the general hash table, and small output batches lost their dictionary in the broadcast
  (38 MB instead of 6).
- Treating runs of 1.3 rows as runs, instead of 4, did not reduce the share of the row-wise sums. Touching the states in a separate
  pass first cut it from 14% to 10%, which was within the noise of the query, and was dropped.
- Filtering q06's and q07's outer rows against each worker's own inner rows was considered and not built: by estimate it leaves the
  4 to 8 million partial groups of the inner side to be moved.

## Roofline

The floor counts the rows that the chosen plan must touch, and is a rough estimate. Measured in isolated loops: 0.55 ns to test a
value, 0.35 to update a cached state or gather a value, 3 for an access that misses the caches, and 60 to build and probe a text
key. Assumed: 0.35 ns to decode a value, 5 to move a row between workers, 15 to sort one, and 3 ms per query. The measured times are
those of `165c7af` on the same machine; `docs/performance.md` has the current ones.

| Template | Work | Floor, CPU ms | Measured | Ratio |
|---|---|---|---|---|
| q01 | 30M rows of 2 columns summed, 1M probed | 40 | 89 | 2.2 |
| q02 | 29M summed, 3M moved, 2M sorted, 2M searches | 90 | 383 | 4.3 |
| q03 | 37M tested on the carrier, a seventh of them read and looked up | 55 | 127 | 2.3 |
| q04 | 1M built, 1M probed | 12 | 43 | 3.6 |
| q05 | 7M tested, 1M aggregated | 10 | 23 | 2.3 |
| q06 | 7M rows of 3 columns into 3 states, 1M probed | 25 | 99 | 4.0 |
| q07 | 7M looked up, 2M moved and looked up | 45 | 180 | 4.0 |
| q08 | 1M tested | 5 | 20 | 4.0 |
| q09 | 7M tested | 10 | 21 | 2.1 |
| q10 | 8M tested, 1M moved and probed twice | 20 | 77 | 3.9 |
| q11 | 21M decoded and moved, 10M text keys | 780 | 1514 | 1.9 |
| q12 | 1M into a top-3, 1M probed | 9 | 39 | 4.3 |
| q13 | 7M into a top-1, 3M moved, 1.2M sorted, 1M searches | 120 | 606 | 5.0 |
| q14 | 4M tested by id, 2M joined | 15 | 94 | 6.3 |

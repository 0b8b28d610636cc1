# Summaries under a stream of deletes

## Problem

Under the live load, a day has up to 20% dead rows before compaction rewrites it. A block lost its summary at 64 dead rows (3%), so within minutes every window was read row by row.
Every scan also visited every delete mark. On one node, a dashboard query went from 15 core-ms on still data to 56, and p02 from 6 to 67.

All figures are indicative: four cores of a busy machine.

## Roofline

At 20,000 changed rows a second, a shard's lane index gets about 1,000 deletes a second. Its 30 days have 24,000 runs, which take about 0.1 ms to read.
A deleted row's value costs about 1 µs, because its block is copied and checksummed. If each delete is read once, a replica spends 1 ms a second on each summary in use, at any query rate.
If each query reads all deletes, it touches every block, and can be no faster than a scan.

## Options

`AggregateCorrectionBenchmark` has all four. One shard has 30 days of 83,000 rows, with 12% to 37% of them deleted. CPU µs per query, over three runs. The designs run in turn, so processor caches are cold.
The consumer only adds up a checksum, which favours the design that returns rows.

| Design | Deletes between queries | 3 keys | All keys | Added to the writes |
|---|---|---|---|---|
| Read the rows | 30 | 4,256-5,536 | 9,133-11,886 | |
| Subtract all deleted rows from the stored summary in each query (10% dead) | 30 | 6,009-7,808 | 6,066-7,933 | |
| **Keep the corrected summary, and apply the difference between two readers** | 30 | 518-573 | 518-583 | |
| | 1,000 | 1,728-1,853 | 1,718-1,898 | |
| A table of sums by key and day, which each write updates | 30 | 259-355 | 208-274 | 43-68 a row |
| | 1,000 | 496-675 | 483-605 | 7-10 a row |

The table of sums reads two to four times faster, but each replica pays for it whether or not a query comes, out of a budget of 16 µs a row. A statement of the live load has about 30 rows for a shard.
The prototype also has one writer. With several, nearly every transaction would update the row of lane 1 and a recent day, and so wait for all others. And it has no minimum or maximum.
So it stayed a prototype: neither its maintenance in transactions nor an alternative in the memo was built.

The corrected summary is the same aggregate by key and day, maintained by its readers. It needs no declaration, no log entry and no format change, and it serves all parameters.

## How it stays exact

`PositionSet` is an immutable bitmap whose versions share pages. Each derived value names the set that it excludes, and a reader corrects it by the difference to its own set, in either direction.
So only `VisibleDeletes` reasons about versions. A base that includes a pending delete serves only readers that see that delete too.

The corrected arrays are changed in place under a lock. Copying them for each reader would copy up to 100 kB for one delete; that variant was not built.

## Results

One node with four shards of the real size, so a third of `local`, and a third of its rates. Core-ms of `convoy.last_query`, which counts the time that a task holds a core's permit, also while the system runs another thread.

| | Dashboard, cache off | Cache on | p02, cache off |
|---|---|---|---|
| Still data, before | 14.8 | 6.9 | 5.8 |
| Still data, after | 15.3 | 6.0 | 1.3 |
| Changing, before (3,200 to 5,500 rows a second, saturated) | 56 | 70 | 67 |
| Only with corrected summaries and shared bitmaps (3,000) | 29 | | 18 |
| After (6,700, three runs) | 24, 27, 29 | 35, 31, 26 | 3.3, 4.7, 3.8 |
| The same under a snapshot retained for 4 million changes, as in ten minutes | 38 | 38 | 7.5 |
| After (20,000, with the writes on the same four cores) | | 72 | |

"After" also has fetch plans and the new compaction policy. Three later changes were not timed by themselves: deriving the statistics that small segments lack, CLOCK eviction in place of an LRU cache
(lookups were 7% of the aggregations of portal queries), and skipping the estimate of runs in a search for index keys (14%).

With the cache off, a query stays below twice its cost on still data, except under the retained snapshot. With the cache on it does not: on still data most of its gain comes from whole answers, and under this load every window changes.

## What failed

- The first version recomputed a run's extreme for every row that an older snapshot restored, and searched each row's run by bisection. Fixing those and the setting of bits cut the cost of subtracting all deletes from 9-12 ms to 6-9.
- The first measurements, 40 s after a start, were twice too high because of the JIT compiler.

## Next

The profile is flat. Of the operators' samples, decoding takes 9%, copying and checksumming blocks 6%, gathering the live rows of blocks about 5%, and reading and correcting summaries 12%.

- Small segments have no subkey summaries, so q06 reads 745,000 runs and rows in place of 77,000.
- Inversions are decoded in each scan, and q03's scan takes twice as long as on still data.
- Under a retained snapshot, dead rows stay, and runs without rows are filtered in each scan.
- A shard with the reader's own writes uses no summaries.

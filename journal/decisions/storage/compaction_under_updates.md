# Delete marks and compaction under a stream of updates

All figures are single runs on a machine with a load average of 50 to 100, in thread CPU time. They are indicative.

## Problem

The scale review found `DeleteMarks.add` at 41% of a node under a retained snapshot, and a replica that went from 65 to 362 segments in 33 s. There were three causes:

- Each statement copied all listed marks of a segment, and every 64th mark hashed them.
- No merge was planned in a second that had a flush. From 2,048 rows a second on, that is every second.
- Nothing returned an updated row to its day. A merged flush spans all days, and from 65,536 rows on it was never merged again.

## Delete marks

Listed marks are now sorted runs that double in size. A run stores commit versions, not stamps, with their minimum and maximum. Marks through the horizon
join one bitmap. That horizon is the one of the oldest unfinished job: with a later one, a job would drop more rows on a slow replica than on a fast one.
Checkpoints keep their format.

One mark per statement, up to 20% of a segment of 83,000 rows:

| For each mark | Before | After; horizon 200 versions behind | After; retained snapshot |
|---|---|---|---|
| Add | 82 to 99 µs | 0.8 µs | 0.5 µs |
| Estimated heap | 40 bytes | 1.3 bytes | 12 bytes |
| Find in a scan | 2.8 to 3.2 ns | 3.3 ns | 4.0 ns |

Combining the runs of a block through `BitSet` took 5.3 and 6.6 ns, so it uses plain words.

`DeleteFilter(afterVersion, throughVersion, includesPending)` selects the rows deleted between two versions, for `findRows`, `countMarks` and `collectPositions`.
It skips the runs outside that range. `afterVersion` must not be below the horizon, so a cached aggregate that is older needs its own bitmap of deleted rows.

Copy-on-write pages of 1,024 positions were considered and not built. They add in constant time too, but the marks after a version lie in all pages.

## Compaction

The leader derives partitions from the disjoint large segments. Mixed segments merge in tiers until they fill half a job, and one job then splits them
(`Compact.splitValues`). A rewrite takes in the small segments of its partition. It is required at 20% dead rows, and has a fixed rate from 2% on.
Sparse partitions share an output, which is mixed at a lower level, so 1,900 days form a tree of fan-out 8. Only 8 and 45 days were run.

`ChangeStreamTest` with 45 days of 83,000 rows, four columns, 4,000 updates in each planning round, and two thirds of them in the last week:

| After 600 rounds | Old planner | New planner |
|---|---|---|
| Segments | 644 | 243 (152 to 203 earlier) |
| Of those, mixed: a scan of one day reads them | 599 | 1 (at most 3 in six samples) |
| Dead rows | 2,396,000 | 588,000, level since round 500 |
| Bytes written, in rows for each update | 1.4 | 10.4 |
| Planning and jobs for each update | 0.9 µs | 3.5 µs |

By arithmetic, the flush and the tiers write about 3 rows, the split 1, and rewrites 4 to 6. A table with two indexes on three replicas pays that nine times, so
it will take a third or more of the budget of 100 µs. Tiers, splits and concurrent jobs were not measured separately.

Writers are delayed while a table has an overdue job and rows for another flush. The age of the oldest job alone would also delay `COPY` and single rows
whenever 64 shards queue their merges on two threads. The delay has only a unit test.

## On a cluster

Three nodes and the driver shared four cores: one shard, 45 days of 83,000 shipments, two indexes, the form `values` for 90 s. Of 5,000 offered rows a second, 1,916 were changed.
No query failed, and the checksums and 33 sampled answers were right.

In 30 s of that run, one replica's compaction thread took 1.5 s, or about 25 µs for each changed row. At this rate the optional rewrites may be much of it; it was not profiled.
With `--max-log-mb 60`, which gives a group its default share at 12 shards, a checkpoint came every 8 to 10 s. It had 91 segments and a manifest of 1 MB. Its CPU time was not measured.

## Next

- Profile compaction at 5,000 rows a second: 25 µs on each of three replicas would take most of the budget.
- A recent day now has up to 20% dead rows, and `DeletedRuns` abandons a summary at 3%. Correcting summaries decides whether 20% is right.
- An old day keeps up to 8 small segments per tier. Measure that with 1,900 days.
- A table with an inferred, text or uuid sort key has no partitions. It gets only tiers and rewrites.
- A leader does not know its followers' backlog. A follower only slows its own apply, at 256 merges.
- A delete of old days still logs every row id before the segments are dropped.

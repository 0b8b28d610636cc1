# Bounding a replica's heap and mappings

Three ordinary uses ended a node, two of them again at each restart. One node with `--memory 1500m` and 8 shards; one run each, on
a machine with a load average of 30 to 60. Heap is live heap.

| Use | Before | After |
|---|---|---|
| Tables of 0.9 MB | Exit at table 403 | That directory opens, and takes 127 MB; 1,200 tables take 150 MB |
| `DELETE` of 160 million rows | Exit, with 8 bytes of marks per row | 47 s and 15 MB. Every second row: 40 MB, and 15 MB after a rollback |
| Tables of 5,000 rows | Crash at table 8,120 | That directory opens; 8,500 tables take 16,997 mappings, the JVM's own included |

All tables had their rows afterwards.

## Recent rows

Flushing inside `apply` would bound them exactly, but it allocates segment ids, so a log of the released version would replay with
other ids than its logged merges name. The leader logs the flushes instead, many in one entry, and a replica whose compaction thread
is far behind runs them on its apply thread. The manifest is written in parts, and capturing it copies no rows.

## Delete marks

One statement is many prepares, each with its own stamp. Sharing a stamp would need an undo for a rejected prepare. Instead, accepted
marks with equal outcomes are merged into a Roaring bitmap when the next ones arrive, so ids in random order compress too. Marks of
different commits are never merged: a logged compaction would then depend on when a replica runs it.

## Mappings

Reading with `pread` would need no mappings, but adds a copy and a system call to every warm scan, and the same cache for descriptors. It
was not built. Segments are mapped on use, and the oldest mapping is closed beyond 16,384.

The first version let the close race with readers, which would catch the exception and map again. The JVM also interrupts such a reader,
and its next file operation failed. Mappings now count their users.

## 305,000 segments

One shard, segments of 512 rows, medians of three times 500 statements in ms. Of 350,400 inserted segments, merges had left 305,051.
The two rows were measured 15 minutes apart, at load averages of about 35 and 60.

| Segments | Start | Heap | Query of 7 days | Insert | Update by key |
|---|---|---|---|---|---|
| 15,710 | 9 s | 28 MB | 5.4, 5.1, 4.6 | 6.0, 5.6, 5.3 | 6.9, 6.9, 7.7 |
| 305,051 | 55 s | 156 MB | 6.5, 5.2, 4.3 | 7.5, 7.2, 7.6 | 14.5, 14.5, 13.4 |

A profile of the updates showed no storage code among their busiest methods, but the search for merges took about a tenth of a core. It now pauses in proportion
to its duration; the updates were not measured again. A cold scan of all segments took 74 s. Checkpoints and statistics still visit every
segment, in the background.

## 337,000 segments

Three columns, commit c1051d1b. Both nodes were killed and restarted, and then measured in turn; medians in ms of five rounds of 500 queries and 150 writes of each kind.
Merges went on meanwhile.

| Segments | Start | Heap | Query of 7 days | Insert | Update by key |
|---|---|---|---|---|---|
| 16,801 to 14,663 | | 36 MB | 4.0, 3.7, 3.7, 3.4, 3.4 | 3.6 to 4.4 | 6.0 to 6.7 |
| 336,926 to 336,738 | 24 s | 177 MB | 4.6, 4.2, 4.2, 3.8, 3.9 | 4.6 to 5.4 | 7.2 to 8.2 |

In five earlier rounds, directly after the restart, the query's ratio fell from 1.46 to 1.18; the smaller node had by then run 18,000 inserts, and had 22,000 to 18,700 segments.

The same commit opened two new directories on which 319dbab had exited: at table 377 (and again after one of two restarts), and at table 8,120 (idle restarts survived).
Every acknowledged table had its rows, and both took writes.

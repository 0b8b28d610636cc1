# An old snapshot costs disk, and is ended before the disk is full

## Problem

A `REPEATABLE READ` transaction stayed open while another session updated 10,000 rows a statement, on a node with `--memory 256m`. After 10.2 million rows the node exited with an `OutOfMemoryError`, and then could not load its own checkpoint.
A delete mark above the horizon took 12 bytes of heap for its position and version. The limit on that heap refused only large transactions, and nothing ended a snapshot.

## Who needs a mark's version

Almost nobody. A conflict check asks only whether a delete has committed. A new snapshot sees all old deletes, and the oldest snapshot sees none of them. Only a snapshot between the two, a range delete and a merge tell the versions apart.
So the positions stay on the heap as one bitmap, which a segment needs for its deletes below the horizon anyway, and the versions go to disk.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| A hidden column, written by a logged compaction | No new file, and equal bytes on all replicas. But saving the marks of 1% of a segment's rows rewrites 100 rows for each. A follower's heap would depend on its leader, and a node that cannot load its checkpoint cannot wait for a job. |
| One file for all segments of a spill | Fewer files, but each segment then has many runs, which need merges and reference counts. |
| Marks sorted by version | A snapshot reads only a prefix. A lookup of one row reads all, and the positions are stored twice. |
| Marks in the manifest, streamed | Every checkpoint would write all of them again. |
| Only the backstop | Reports and backups would fail after minutes at the target's rates. |
| **A file for each segment, with the versions in position order** | Chosen. A position's rank in the bitmap is its row in the file. The file is a segment with only the version column, so checksums, mapping, pins, links, syncs, copies and the scrubber apply unchanged. |

## Design

- **Each replica decides alone.** The place of a mark changes no result, so nothing is logged, and a spill can run during a load or a replay. Mark files differ between replicas, as the manifests that held these marks always did. A corrupt one is repaired as a manifest is, by a copy of a peer's checkpoint. Segments stay equal.
- **The bitmap and a histogram are in the manifest.** A lost file therefore fails only the reads that need versions, and is dropped unread once the horizon has passed it. Backups and resharding read through snapshots, and so never see the file.
- **The planner reads no file.** It counts a segment's collectable rows each second. The histogram gives a lower bound, which is exact when all marks are included. An interpolation could overestimate, and would then rewrite a segment again and again.
- **A new file copies the old one,** but only when the new marks are at least 1/64 of the old ones, or complete the segment. That bounds the copying, and leaves up to 1.5 bits of heap for each spilled mark.
- **The limit** is 3% of the heap, divided among the replicas. Until a node has set it, it is 256 kB, because all replicas load and replay at once. At three times the limit, commands wait for the spill.

## The backstop

A node that is short of disk or heap measures what it retains only for snapshots, and names that horizon in its heartbeat. The metadata leader passes it on, and each gateway ends its sessions' snapshots through that version. The horizon then advances by its usual path.

- *Not by raising the horizon over the gateways' heads.* That is safe, since a replica refuses a scan below its horizon, but it frees too little: the scans of an open cursor pin every file that has been replaced since. The gateway can cancel them.
- *Not by age, or by free space alone.* A disk that is full of live rows would end every long query, and the backup that the operator needs most then.
- An ended transaction commits no write. No wrong commit was found without that rule, but deferred index writes assume a pinned horizon.
- Index builds and resharding are not ended. A build already fails with 53100 before the disk is full. A resharding of one large table can still retain rows until inserts are refused, which is the known issue `N43`.

## Measurements

All on single cores of a machine that others kept busy.

The load of the problem now updates all 18 million rows in 402 s, with 26 MB of live heap at the end, and the node restarts with the same memory. An earlier run, which still sorted the versions, reached 13.5 million rows in
420 s, at a load average of 150.

`ChangeStreamBenchmark DIRECTORY ASCENDING 1 13 40 240`, with a limit of 5 MB for marks: CPU microseconds for each changed row of a table with two indexes, over the last 120 rounds.

| Horizon | Method | 0.3.1 | This |
|---|---|---|---|
| 3 rounds behind | Both builds at once on one core | 37.1, 39.6, 43.5 | 37.1, 40.0, 43.3 |
| 3 rounds behind | Alternately | 29.9, 29.4, 34.4 | 34.3, 31.4, 35.2 |
| Held (`-DhorizonLag=100000`) | Both builds at once on one core | 43.5, 43.5, 44.5 | 44.2, 44.1, 45.2 |
| Held | Alternately | 32.3, 33.7, 37.2 | 34.8, 37.8, 39.5 |

The machine slowed down during the alternating runs, and the new build ran second in each pair. Sharing a core exposes both to the same neighbours. By that method, spilling adds 1.3 to 1.9 µs of background work, and lookups and commands cost no more.
With a limit of 2 MB it was 5% of the profile. The files added about 2 bytes for each mark. The scan times of these runs vary by a factor of two in both builds, and show no difference.

A directory that 0.3.1 left after its `OutOfMemoryError`, and could not open again, opened with the same 256 MB in 25 s, and had all 10,170,000 acknowledged updates.

## Wrong guesses

- The first version kept 17 quantiles of the versions, and sorted all of them for each new file. A histogram needs one pass, and gives the same kind of bound. With a limit of 2 MB, background work took 5.9 µs a row more than in 0.3.1 with the sort, and 4.1 µs without (one run each).
- The first comparison without an old snapshot showed the new build 15% slower, in phases that had not changed too. It was the machine.

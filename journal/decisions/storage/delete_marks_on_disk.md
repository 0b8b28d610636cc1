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

A directory that 0.3.1 left after its `OutOfMemoryError`, and could not open again, opened with the same 256 MB in 25 s, and had all 10,170,000 acknowledged updates.

## Wrong guesses

- The first version kept 17 quantiles of the versions, and sorted all of them for each new file. A histogram needs one pass, and gives the same kind of bound.

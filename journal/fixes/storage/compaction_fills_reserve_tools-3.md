# Compaction used up the disk's reserve

Bug tools-3, found by an independent tester (a model).

**Symptom.** After a load had ended with 53100, free space fell from 250 MiB to a few MiB without any statement. Small deletes then met ENOSPC in the log, and the shard stopped.

**Cause.** Merges ignored the free space, and the last Raft snapshot kept their inputs: up to 128 MiB for each replica, against a reserve of 256 MiB for the node.

**Fix.** While the reserve is in use, a leader plans only flushes and jobs that free space and fit, and a replica saves a snapshot as soon as it has deleted a file, or after a sixteenth of its usual log. Any
replica, also a follower or one that replays its log, defers a merge that would leave less than a quarter of the reserve. Deferring alone would not do: jobs run in
order, so a waiting merge would block those that free the space of deleted rows.

**Test.** `FullDiskTest`, `DiskSpaceTest`, and `SnapshotSchedulerTest` for the earlier snapshots.

**Cost.** On a nearly full disk, small segments are not merged, and snapshots are more frequent.

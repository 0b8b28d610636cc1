# Replicas can have different segments after an upgrade

Open. Found by a model that reviewed [the replay of rejected writes](../storage/replayed_rejections.md). Build 1ab9eb4e promised that compaction writes the same bytes on every replica (D21).

**Symptom.** After it has replayed the log of an earlier release, a replica can divide the same rows into other segments than one whose checkpoint was past those entries.
Rows, results and caches do not depend on that. But a job names its inputs by the leader's ids, so such a replica merges less and reclaims less space, until it leads or installs a checkpoint of a peer.
A job whose id named a segment with added columns dropped their values; that is fixed.

**Cause.** There are two.

- A write of a segment that only the replay accepts takes a segment id, which shifts all later ones.
- A replayed job above today's size limits leaves inputs that the earlier build merged. Without the limits, the replay could exhaust the heap at every start.

**Why no rule of the replay restores the promise.** The released build broke it itself ([recovery-1](../storage/pending_row_copies_recovery-1.md)): for one entry, a replica that had run a merge stored the segment, and one that had not blocked it.
Both can have saved a checkpoint afterwards. A third replica that replays the entry cannot equal both, and the log does not say what either did.

**Rejected, without trying.** Replicas could compare their layouts, and replace a differing one by the leader's checkpoint. That discards an intact copy, and copies a shard, to save disk space.
Restarting the ids at a common value would align only the segments that are written after the upgrade.

**Test.** `KnownReplayIssueTest.mergesOtherSegmentsThanTheLeader`.

# Shards repeated their terms after a restore of volume images

Found while fixing [replay-3](repeated_era_replay-1.md), with node processes on ext4 images.

**Symptom.** All nodes returned to images from after a clean stop, and the loss was accepted. One node then returned to an image of the discarded history.
Its replicas stayed unhealthy for good, and once another node stopped, a write failed with XX001. No row was lost in that run.

**Cause.** An image counts as the original directory, and the restored peers confirmed each other's clean shutdowns. So the shards started without a fence, and used the terms of the discarded entries again. Raft took both logs for one.

**Fix.** A clean shutdown proves nothing while the shard has yet to log an accepted loss. The shard then starts behind a fence, as after a file restore.

**What stays open.** A shard that starts before the loss is noticed keeps its era. That needs the conditions of [N1](all_nodes_restored_N1.md) until a late node reports the loss.

**Test.** The case with a pending loss in `CleanShutdownTest`, seen failing first. The run on images passes with the fix; the suite has no such run.

**Cost.** After an accepted loss, a cleanly stopped shard needs one fence, and waits 3 s for a missing member.

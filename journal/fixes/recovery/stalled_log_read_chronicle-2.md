# chronicle-2: a leader whose disk stalled during a read of its log kept its shard

Found by independent test, chronicle-2.

**Symptom.** The leader's disk stalled while it read entries for a lagging follower. Writes hung without an error, although two healthy replicas ran.

**Cause.** Only writes counted as a stall, and the read kept the next write from starting. It held the monitor of the log file, which the shared writer thread needs to prepare an append.
It also held its replicator's lock, for which JRaft waits under the group's lock to confirm a read index. And after a failed append, the writer thread itself could read the log under the group's lock.

**Fix.**

- A read of an entry has the deadline of a write of its size, from the moment at which it has the file.
- Reads have a lock of their own, which the preparation of an append does not take.
- The heartbeats of a read index are sent on another thread.
- The first proposal after a failed append leaves the sending to other threads, and the reply to a probe is not handled on the transport's thread.

**What failed.** The first three changes alone: the new test still hung, with the writer thread in a read for the follower that was down.

**Test.** `StalledDiskTest.handsOverAGroupWhoseLogReadDoesNotReturn` and `handsOverAGroupWhileAReadIndexWaitsForAReplicator`.

**Remaining.** A restarted replica that fetches entries from the stalled node in its recovery gate stayed there for over 10 s in a draft of the test, and its shard gave 57P03 meanwhile. See laggard-2.

**Cost.** Not measured: a map entry for each read from a file, and a hand-off to another thread for proposals while a follower is down.

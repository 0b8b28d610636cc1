# N5: a write is lost after one disk is restored and another is erased

Known before as N5, from the simulation. It is open.

**Symptom.** In simulation seed 5096708, node 2 is restored on a new machine and abandoned through node 1, whose disk is erased before it tells a peer. A read then lacks an acknowledged write.

**Cause.** Both disks that held the commit have lost it, and no node knows of the abandonment. An old disk, an empty one and a lagging one remain. The loss of node 1 alone leaves the same three disks, and the cluster must survive that.

**Fix.** None. Node 1's sync record names a later entry than any log, but so does that of a leader which loses its disk with an uncommitted entry. Adding the committed position to the record would narrow the case, and was not built: a follower can acknowledge an entry and never learn of its commit.

**Test.** The generator no longer excludes this schedule. `RecoverySimulationTest.losesWriteAfterOnlyRecordOfAbandonmentIsErased` runs it, and is expected to fail.

**Cost.** None.

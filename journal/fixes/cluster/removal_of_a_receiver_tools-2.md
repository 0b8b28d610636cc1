# tools-2: remove-node retired a node that held the only replica

Found by an independent tester (a model), who removed a node in the second after a replica had moved to it.

**Cause.** The removal cancelled the move in the topology, and retired the node in the same round. The group had already made the move.

**Fix.** A leaving node is retired once it reports that it has deleted all replicas under the current topology; it deletes one only when the group's leader
confirms the removal. If the node is down, every group's leader must report voters without it. A leader outside the placement that has no follower to hand
over to moves the group back.

**Test.** `ReplicaMoveTest.removesANodeOnlyOnceNoGroupCountsIt`.

**Cost.** The removal of a dead node waits while any group has no leader. `abandon-node` does not.

# simulation-3: a shard waits for a voter that the topology does not name

Found by the simulation, seed 7043289. It is open, and loses nothing.

**Symptom.** A shard moves from the nodes 1, 2 and 3 to 1, 3 and 4. Node 1 is abandoned, and node 4 is down, so the move is cancelled although the group has already changed its voters. Node 4 then returns with an empty disk. The shard never elects a leader.
Seed 8022661, the only violation in 200,000 later schedules, has the same events, but the receiver returns to a backup from before the move.

**Cause.** Node 3 needs the vote of node 4, which opens no replica because the topology does not assign it one. The voters are reduced only for abandoned nodes, or after an accepted loss.

**Fix.** None yet. Excluding such a voter in the recovery gate would not help a replica that keeps running. Letting a node open a replica when a voter calls it would, and was not tried. By the code, stopping and abandoning node 4 ends the wait.

**Test.** `RecoverySimulationTest.electsNoLeaderWithoutTheErasedVoterOfACancelledMove` is expected to fail.

**Cost.** None.

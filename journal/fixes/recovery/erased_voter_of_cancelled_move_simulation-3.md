# simulation-3: a shard waits for a voter that the topology does not name

Found by the simulation, seed 7043289. It lost nothing.

**Symptom.** A shard moves from the nodes 1, 2 and 3 to 1, 3 and 4. Node 1 is abandoned, and node 4 is down, so the move is cancelled although the group has already changed its voters. Node 4 then returns with an empty disk. The shard never elects a leader.
Seed 8022661, the only violation in 200,000 later schedules, has the same events, but the receiver returns to a backup from before the move.

**Cause.** Node 3 needs the vote of node 4, which opens no replica because the topology does not assign it one. The voters are reduced only for abandoned nodes, or after an accepted loss.

**Fix.** A node that is asked for a vote in a group without a local replica polls that group. It opens a replica if all members answer, none leads, and the newest configuration has this node and no quorum among the other replicas.
That replica passes the gate like any erased voter, and is deleted once a leader has removed it.
Opening one for every request was rejected: voters that have left would return for a stale log, and could form a quorum beside a group that was reduced after a loss.

**Test.** `MovedGroupRecoveryTest.electsALeaderWithTheErasedVoterOfACancelledMove` and `RecoverySimulationTest.recoversWithTheErasedVoterOfACancelledMove`, both seen failing first.
The former assigns the replacement of the abandoned node itself: the planner chose the stopped receiver in 2 of 10 runs, before it had missed its heartbeats.

**Cost.** One round of polls for each such request. Not measured. The group still waits while a member is down and not abandoned.

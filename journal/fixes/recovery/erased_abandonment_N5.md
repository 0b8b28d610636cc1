# N5: a write is lost after one disk is restored and another is erased

Known before as N5, from the simulation. It is fixed unless both machines have rebooted.

**Symptom.** In simulation seed 5096708, node 2 is restored on a new machine and abandoned through node 1, whose disk is erased before it tells a peer. A read then lacks an acknowledged write.

**Cause.** Both disks that held the commit have lost it. Node 1 knew of the commit and of the abandonment, but saved that only on its disk.

**Fix.** Every node copies its evidence to shared memory, ten times a second. A node that starts with an empty directory merges that copy as soon as it learns the cluster id, before it answers a peer.
The recovery gate then finds a committed entry that no log has, and statements fail with XX001. [The decision](../../decisions/recovery/evidence_in_shared_memory.md) has the options.

**What stays open.** Take a time t at which all three members have the same log, and cut node 3 off.

| | History A | History B |
|---|---|---|
| At t | An image of node 2 is taken | Node 2 loses power |
| Then | The nodes 1 and 2 acknowledge a commit | Nothing commits |
| Then | Node 2 returns to its image on a new machine | Node 2 boots |
| Then | Node 1 is replaced by a new machine with an empty disk | The same |

Node 1 is empty in both, node 2 has its bytes of time t and no shared memory, and node 3 has heard nothing since t. So all inputs of every node are equal, and any rule decides both alike.
B is a power failure and the loss of one disk, from which the cluster must recover by itself. The same holds without a reboot of node 1, if it fails before it has learned of the commit and copied that (within about 0.4 s).

**Test.** `RestoredClusterTest.reportsTheLossOnlyIfTheRebootedDiskBesideAnErasedOneIsOld`, and the seed in `RecoverySimulationTest.recoversAnAbandonmentFromSharedMemory`.
`KnownDiskIssueTest.servesOlderStateBesideErasedDiskAfterBothMachinesHaveRebooted` is history A, and is expected to fail.

**Cost.** Up to ten small writes to a tmpfs a second on each node. Not measured.

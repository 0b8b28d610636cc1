# N5: a write is lost after one disk is restored and another is erased

Known before as N5, from the simulation. It is open if both machines have rebooted.

**Symptom.** In simulation seed 5096708, node 2 is restored on a new machine and abandoned through node 1, whose disk is erased before it tells a peer. A read then lacks an acknowledged write.

**Cause.** Both disks that held the commit have lost it. Node 1 knew of the commit and of the abandonment, but saved that only on its disk.

**Fix.** If node 1 has not rebooted, [its sync record names the commit](../../decisions/recovery/commits_in_shared_memory.md), and statements fail with XX001 until `accept-data-loss`. That needs cluster version 5.
[An earlier attempt](../../decisions/recovery/evidence_in_shared_memory.md) also kept the abandonment. It lost rows in a documented restore, and was removed.

**No fix is possible if both machines have rebooted.** Take a time t at which all three members have the same log, and cut node 3 off.

| | History A | History B |
|---|---|---|
| At t | An image of node 2 is taken | Node 2 loses power |
| Then | The nodes 1 and 2 acknowledge a commit | Nothing commits |
| Then | Node 2 returns to its image on a new machine | Node 2 boots |
| Then | Node 1 is replaced by a new machine with an empty disk | The same |

Node 1 is empty in both, node 2 has its bytes of time t and no shared memory, and node 3 has heard nothing since t. So all inputs of every node are equal, and any rule decides both alike.
B is a power failure and the loss of one disk, from which the cluster must recover by itself. The same holds without a reboot of node 1, if it fails before it has learned of the commit:
in B, node 2 then sends the entry and loses power before its own sync. In seed 5096708, node 1 has not applied the commit, and the abandonment is on no other node.

**Test.** `RecoverySimulationTest.losesWriteAfterOnlyRecordOfAbandonmentIsErased` and `KnownDiskIssueTest.servesOlderStateOfRebootedMachineBesideErasedDisk` are expected to fail.
`RestoredClusterTest.recoversFromAnIntactRebootedDiskBesideAnErasedOne` requires the recovery beside an intact disk. `reportsTheLossIfOneMachineHasNotRebooted` was seen failing without the fix.

**Cost.** One more write to shared memory for each applied metadata entry. Not measured.

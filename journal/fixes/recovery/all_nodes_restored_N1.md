# N1: a cluster served an older backup although its sync records showed later commits

Known before as N1, and reproduced by independent test.

**Symptom.** All nodes were restored without a reboot. The cluster served 100 of 200 acknowledged rows, after a warning.

**Cause.** The recovery gate exempted this case, as the documented restore of a file backup.

**Fix.** It is a loss like that of any rolled-back majority: once all data nodes have answered, statements fail with XX001 until `accept-data-loss`. `cluster start` reports that wait as soon as a node logs it.

[A copy of the evidence in shared memory](../../decisions/recovery/evidence_in_shared_memory.md) also showed the loss if only the metadata members had rebooted. It caused worse bugs, and was removed.

**What stays open.** In history A, images of all nodes are taken at time t, a commit is acknowledged, and all nodes return to the images on rebooted machines. In history B, the power of all nodes fails at t.
Every disk has its bytes of time t in both, and every shared memory is empty, so any rule decides both alike. B must serve without an operator. Only a witness outside the cluster could tell them apart.

**Test.** `RestoredClusterTest`. It replaces `KnownFaultIssueTest.servesAnOlderStateAfterAllDisksAreRestored`, which asserted the loss. `SyncRecordTest.servesABackupOfAllMembersOnlyOnceTheDataNodesHaveAnswered` now also requires the refusal, and accepts the loss. `KnownDiskIssueTest` is expected to fail for the case after a reboot of the metadata member's machine.

The tester's script of backups-1 restores a directory without a reboot, and so now waits in its set-up. Its replacement clears the shared memory, or accepts the loss; its checks are unchanged.

**Cost.** Restoring a file backup on the same machines needs one more command, which rebuilds all indexes. So does a second copy of the same directories under the same `--cluster-name`.

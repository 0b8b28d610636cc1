# N1: a cluster served an older backup although its sync records showed later commits

Known before as N1, and reproduced by independent test.

**Symptom.** All nodes were restored without a reboot. The cluster served 100 of 200 acknowledged rows, after a warning.

**Cause.** The recovery gate exempted this case, as the documented restore of a file backup.

**Fix.** It is a loss like that of any rolled-back majority: once all data nodes have answered, statements fail with XX001 until `accept-data-loss`. `cluster start` reports that wait as soon as a node logs it.

[A copy of the evidence in shared memory](../../decisions/recovery/evidence_in_shared_memory.md) caused worse bugs, and was removed. A review of the proof below then found two cases that it did not cover, in which
one machine that knew of the commit has not rebooted. From cluster version 5, [both are reported](../../decisions/recovery/commits_in_shared_memory.md): a metadata member's sync record names its last applied entry, and any other node keeps its history mark in shared memory.

**What stays open.** In history A, images of all nodes are taken at time t, a commit is acknowledged, and all nodes return to the images on rebooted machines. In history B, the power of all nodes fails at t.
Every disk has its bytes of time t in both, and every shared memory is empty, so any rule decides both alike. B must serve without an operator. Only a witness outside the cluster could tell them apart.

The other conditions have such a history B too. In each, the nodes that ran between the image and its restore are silent or restored.

| History A | History B, with the same inputs, which must serve |
|---|---|
| File copies of all nodes return to new machines | The directories are moved to those machines at t |
| Images of a cleanly stopped majority return to rebooted machines | That majority stops at t, and its machines reboot |
| An image returns to its machine after the volume has run on another, and the member that it met there is down | The process is killed at t, and restarts while that member is down |
| A machine has not rebooted, but its node failed before it learned of the commit | The leader lost power at t, before it had synced the entry that it sent |

**Test.** `RestoredClusterTest`. It replaces `KnownFaultIssueTest.servesAnOlderStateAfterAllDisksAreRestored`, which asserted the loss. `SyncRecordTest.servesABackupOfAllMembersOnlyOnceTheDataNodesHaveAnswered` now also requires the refusal, and accepts the loss. `reportsTheLossIfOneMachineHasNotRebooted` and the second case of `servesTheRowsOfANodeThatWasRemovedAfterTheBackup` were seen failing without the two later rules. `KnownDiskIssueTest` is expected to fail after a reboot of all machines.

The tester's script of backups-1 restores a directory without a reboot, and so now waits in its set-up. Its replacement clears the shared memory, or accepts the loss; its checks are unchanged.

**Cost.** Restoring a file backup on the same machines needs one more command, which rebuilds all indexes. So does a second copy of the same directories under the same `--cluster-name`.

# N1: a cluster served an older backup although its sync records showed later commits

Known before as N1, and reproduced by independent test.

**Symptom.** All nodes were restored without a reboot. The cluster served 100 of 200 acknowledged rows, after a warning.

**Cause.** The recovery gate exempted this case, as the documented restore of a file backup.

**Fix.** It is a loss like that of any rolled-back majority: once all data nodes have answered, statements fail with XX001 until `accept-data-loss`. `cluster start` reports that wait as soon as a node logs it.

The case after a reboot stays open. Every byte that the nodes can read is then that of a cluster which was stopped at the time of the backup, and at most moved to other directories. Only a witness outside the cluster could tell them apart.

**Test.** `RestoredClusterTest`. It replaces `KnownFaultIssueTest.servesAnOlderStateAfterAllDisksAreRestored`, which asserted the loss. `SyncRecordTest.servesABackupOfAllMembersOnlyOnceTheDataNodesHaveAnswered` now also requires the refusal, and accepts the loss. `KnownDiskIssueTest` is expected to fail for the case after a reboot.

**Cost.** Restoring a file backup on the same machines needs one more command, which rebuilds all indexes. So does a second copy of the same directories under the same `--cluster-name`.

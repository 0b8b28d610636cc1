# recover-6: thousands of calls of `confirm-disks` made every later write fail

Found by an independent tester (a model), with a retry loop beside one running member of three. After about 9,200 calls, the terms of the shards overflowed.

**Cause.** Each call began a metadata era, and each era skips a range of terms and ids.

**Fix.** A call reuses the latest era if every reachable process has already received its confirmation, and none has seen a commit in it. A further era now needs a restart or another node.
Refusing the command without a majority would not cover a majority that keeps waiting, as with an empty disk.

**Test.** `ReplicaRepairTest.startsOneEraForRepeatedConfirmations`.

**Cost.** None.

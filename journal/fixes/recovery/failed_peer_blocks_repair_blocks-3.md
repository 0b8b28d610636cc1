# A peer with a stalled disk blocked the repair from an intact leader

Bug blocks-3, found by an independent tester (a model). A regression of the fix of [recover-3](repair_of_corrupt_snapshots_recover-3.md).

**Symptom.** Node 2 had a corrupt snapshot file that no peer had, and the disk of node 3 was stalled. Node 2 never copied the intact replica of node 1.

**Cause.** The failure of any peer to answer a request for the file ended the attempt.

**Fix.** A failed peer is left out of the attempt if an intact peer that has answered is as current. Leaving it out in every case was rejected: the commit
floor of the metadata group is not exact, so only the failed peer may have a committed entry.

**Tests.** `ReplicaRepairTest.copiesIntactReplicaAlthoughAnotherPeerCannotSendFiles` and `RecoveryGateTest`.

**Cost.** None known. The repair still waits for the timeout of the request.

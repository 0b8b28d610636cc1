# A short disk outage that also failed reads stopped the cluster beside a down node

Bug blocks-5, found by an independent tester (a model).

**Symptom.** With one of three nodes stopped, the disk of another failed reads and writes for 5 s. Its metadata replica then waited for the stopped node.

**Cause.** A failed replica remembers its synced position, which proves at its restart that it has forgotten nothing. Computing that position read the
snapshot's manifest from the failed disk.

**Fix.** The position of the snapshot comes from memory. JRaft sets it after the snapshot is stored, and before it truncates the log or acknowledges an install.

**Test.** `ReplicaRepairTest.resumesAfterAFailedMetadataWriteWhileAMemberIsDown`, with the whole directory unreadable.

**Cost.** Convoy reads one more private field of JRaft.

# recover-4: a briefly full disk stopped the cluster while another node was down

Found by an independent tester (a model). One of three nodes was stopped, and one append to another's metadata log failed. The cluster still waited for the first long after the space was freed.

**Cause.** After a failure, the replica passed the recovery gate as after a crash, as though its disk could be a restored backup.

**Fix.** The process remembers the replica's term and the end of its synced log or snapshot. It saves that term again, and starts the replica if the reopened log has that position.
The last position in memory would not do, because it includes the entry that failed.

**Test.** `ReplicaRepairTest.resumesAfterAFailedMetadataWriteWhileAMemberIsDown`.

**Cost.** None. A replica that has lost synced entries still waits.

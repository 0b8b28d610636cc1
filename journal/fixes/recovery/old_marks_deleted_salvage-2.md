# salvage-2: a starting node deleted the evidence of stopped nodes on its machine

Found by review, salvage-2.

**Symptom.** A node that started deleted every day-old mark in shared memory. A data node that had been stopped that long could then not show that its disk was restored, which widened [N1](all_nodes_restored_N1.md).

**Cause.** A file that did not decode as a sync record counted as an orphan. The day-old record of a peer was deleted too, if its directory was missing during a restore or belonged to another container.

**Fix.** A node deletes only a decodable record of another cluster, together with its mark.

**Test.** `SyncRecordFileTest.deletesAnOldMarkOnlyWithItsRecord` and `keepsAnOldRecordOfTheSameCluster`, both seen failing first.

**Cost.** The mark of a deleted data node, and the files of a removed node, stay until the machine reboots: one page each. A node of release 0.3.0 on the same machine still deletes them.

# recover-3, recover-1, recover-5: the repair of a corrupt snapshot lost writes, or never ended

Found by an independent tester (a model), with two replicas or beside a node that is down.

| Bug | Symptom |
|---|---|
| recover-3 | One replica had a corrupt segment, and the other a corrupt log record. 96 of 100 acknowledged rows were lost. |
| recover-1 | A leader with uncommitted entries read a corrupt block. Its shard took no more writes. |
| recover-5 | Each replica had another corrupt file. The shard never served again. |

**Cause.** The only repair was to discard the snapshot and the log, and to copy both from one peer. It began on that peer's reported position alone, and needed a peer that was wholly intact and had even the uncommitted entries.

**Fix.**

1. `SnapshotRepair` first replaces each corrupt file by one with the same name and checksum, from any peer. That discards nothing.
2. If no peer's snapshot has the file, the replica copies everything as before, but only after the source has read its whole log. A bad record restarts the source, which fetches it from the damaged replica.
3. That source needs only the commit floor if the shard is fenced, or if all members have answered and every majority contains a running one. Otherwise it must still have the last entry.

**Tests.** `ReplicaRepairTest`.

**Cost.** Two more requests between nodes, and one read of the source's log for a full repair.

**Limits.** The source's snapshot is verified only while it is copied. If a file that only the source has is corrupt as well, neither replica has a usable snapshot.
Logs are not merged by record: a replica still drops its log from a corrupt record on when it restarts, unless that record precedes
the last entry of its snapshot ([blocks-4](corrupt_record_before_snapshot_blocks-4.md)).

# A corrupt log record that the snapshot covered deleted the later entries

Bug blocks-4, found by an independent tester (a model).

**Symptom.** With two replicas, one had a corrupt snapshot. The other had a corrupt entry 7, and a snapshot of 55 entries. A restart of both lost 50 rows.

**Cause.** Opening a log dropped everything from the first corrupt record on.

**Fix.** If that record precedes the last entry of the snapshot, the start of the log is dropped instead. If both are in one file, the records from the
snapshot's last entry on are first copied atomically to a new file, so a crash loses nothing. A single replica now starts after such corruption too.

**Tests.** `RaftLogTest.keepsEntriesAfterCorruptionThatSnapshotCovers` and `detectsCorruptionOnBothSidesOfSnapshot`.

**Cost.** One more read of the manifest when a replica opens.

**Limit.** The record of the snapshot's last entry must be intact: only its term shows that the later entries continue the snapshot.

# A corrupt log record that the snapshot covered deleted the later entries

Bug blocks-4, found by an independent tester (a model).

**Symptom.** With two replicas, one had a corrupt snapshot. The other had a corrupt entry 7, and a snapshot of 55 entries. A restart of both lost 50 rows.

**Cause.** Opening a log dropped everything from the first corrupt record on.

**Fix.** If the snapshot covers that record, the start of the log is dropped instead. If the snapshot ends in the same file, the records from the
snapshot's last entry on are first copied atomically to a new file, so a crash loses nothing. A single replica now starts after such corruption too.

The first fix needed the record of the snapshot's last entry, whose term proves that the later entries continue the snapshot. It also took corruption in the last batch for a torn write.
Without that record, the log now starts at the next entry, and is cleared only if that has a lower term than the snapshot.

An equal term is a proof too, because one leader wrote both entries. A higher term is usual after an election, but can also be that of a deposed leader, if the process
ended between installing the snapshot and clearing its log. Such entries are uncommitted and of a lower term than the majority's last, so the next leader replaces them.

**Tests.** `SnapshotBoundaryTest`, `RaftLogTest.keepsEntriesAfterCorruptionThatSnapshotCovers` and `detectsCorruptionOnBothSidesOfSnapshot`.

**Cost.** One more read of the manifest when a replica opens, and up to two of the last log file if it ends before the snapshot.

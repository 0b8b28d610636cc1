# runbook-16: a restored table and its former partner returned the same ids

A lead of the independent test runbook, reproduced afterwards.

**Symptom.** Two tables share a serial sequence. One is moved aside and restored with `--table`. Both then return the id 2.

**Cause.** The sequence moves with its owner, and the restore created a new one at the backup's position. The other table stayed on the moved one.

**Fix.** An owned sequence that another object of the backup uses is now a shared object. `--table` uses the cluster's if no table owns it, advances it, and gives it to the restored table.
If the partner uses a sequence that another table owns and that the backup lacks, the restore fails before it creates anything. Its message has the statements that give the sequence its name back.

Moving the sequence back unasked was rejected: a backup has no identity of it, so the restore could take the sequence of an unrelated table.

**Test.** `RestorableBackupTest.keepsASequenceSharedAfterItsOwnerWasMovedAside`, seen to fail first.

**Cost.** One more reading of `convoy.definitions` for such a table; not measured.

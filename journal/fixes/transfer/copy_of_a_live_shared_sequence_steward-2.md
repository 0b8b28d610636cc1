# steward-2: `restore --table` still copied a live shared sequence

Found by independent test, steward-2. The remainder of [runbook-16](shared_sequence_after_undo_runbook-16.md).

**Symptom.** Two tables returned the same ids if the sharing had begun after the backup, if the other table had been renamed, or if a sequence without an owner had been renamed.

**Cause.** `SharedSequences` checked only owned sequences that had another user in the backup, and found that user by its old name.

**Fix.** For each missing sequence, it also refuses a sequence that the backup lacks if an earlier user is bound to it, or if it has the same name and a user in the original schema.
After the printed remedy, the restore uses a sequence without an owner also if the backup has no other user of it.

**Open.** A backup has no ids, so a sequence whose users have all left its schema looks like that of a later tenant. Refusing those would repeat [custody-3](sequence_of_another_tenant_custody-3.md).

**Test.** `SingleTableRestoreTest.copiesNoSequenceThatIsStillShared`, seen to fail first. `copiesNoSequenceWhoseOtherUserHasMoved` expects the open failure.

**Cost.** If a shared sequence was replaced by a new one, the restore asks to create the missing one first. Time is not measured.

# backups-4: an identity whose sequence had another type failed each restore

Found by independent test, backups-4.

**Symptom.** Its bounds exceeded the type of the column.

**Cause.** The definition lacked the type.

**Fix.** It has the type. A restore widens the sequence of an existing backup, and leaves out an invalid sequence, type or function instead of failing.

**Test.** `RestorableBackupTest.restoresCyclesRoleLiteralsAndIdentityTypes`.

**Cost.** None.

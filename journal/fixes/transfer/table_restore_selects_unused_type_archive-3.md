# archive-3: `restore --table` was refused for a type that the table does not use

Found by independent test, archive-3.

**Symptom.** A parameter of a function had its name.

**Cause.** The fix of backups-11 took each word of a quoted body for a type.

**Fix.** Only a name in a cast or before a literal selects a type.

**Test.** `RestorableBackupTest.selectsOnlyTheTypesThatAQuotedBodyUses`.

**Cost.** None.

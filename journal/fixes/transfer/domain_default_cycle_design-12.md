# design-12: a domain whose default returns the domain failed each restore

Found by independent test, design-12.

**Symptom.** The function preceded its type.

**Cause.** The default was part of the definition of the domain.

**Fix.** `RestoreSteps` creates the domains first and their defaults last. An invalid step is repeated while others succeed.

**Test.** `RestorableBackupTest.restoresCyclesRoleLiteralsAndIdentityTypes`.

**Cost.** None.

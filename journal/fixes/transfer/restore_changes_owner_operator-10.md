# operator-10: a restore gave the administrator's objects to the restoring superuser

Found by independent test, operator-10.

**Symptom.** That role kept them after its demotion.

**Cause.** A backup names no owner for them.

**Fix.** A superuser restores as `convoy`.

**Test.** `RestorableBackupTest.givesTheAdministratorItsObjects`.

**Cost.** None.

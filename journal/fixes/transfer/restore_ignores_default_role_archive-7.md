# archive-7: a restore by a user with a default role changed a table's owner

Found by independent test, archive-7.

**Symptom.** The user owned the table in place of that role.

**Cause.** The fix of backups-15 reset every role's default role, and only a superuser's backup names owners.

**Fix.** Only a superuser's is reset.

**Test.** `RestorableBackupTest.restoresAsTheDefaultRoleOfAnOrdinaryUser`.

**Cost.** One query for each connection.

The first form of this fix queried the role before the default settings were reset, so a default `convoy.snapshot_id` failed every backup. Seed 6 of `RandomBackupTest` showed it. The settings are now reset first.

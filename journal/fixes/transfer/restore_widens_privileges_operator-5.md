# operator-5: `restore` gave a revoked table back to a role

**Found by** an independent tester (a model). After `restore --table`, a role could read a table that had been revoked from it.

**Cause.** The new table got the target's default privileges, and a backup holds only grants.

**Fix.** `DefinitionRestorer` revokes those from every relation that it creates, in the same transaction, so older backups are covered too.
With `--table`, a missing role discards only its own grant.

**Test.** `BackupFidelityTest.givesRestoredRelationsOnlyThePrivilegesOfTheBackup`.

**Cost.** The tables of a backup without privileges no longer get the target's default privileges.

**Rejected.** Revocations in the backup cannot name the roles of a target that is not known yet.

# rename-7: a new role inherits a dropped role's privilege on a temporary table

Found by independent test, rename-7.

**Symptom.** After another session has run `DROP OWNED`, `DROP ROLE` and `CREATE ROLE`, the new role can read the temporary table, in the session that owns it.

**Cause.** As read by the tester: `PrivilegeWriter.dropOwned` revokes only in its own session's temporary schema, and the lists are keyed by role name.

**Open.** No fix was attempted.

**Test.** None yet.

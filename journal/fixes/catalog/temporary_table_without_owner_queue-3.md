# queue-3: after `DROP OWNED`, a session could not replace its temporary table

Found by independent test, queue-3. The fix of capacity-2 caused it, and no release has it.

**Symptom.** After another session's `DROP OWNED`, `DROP TABLE IF EXISTS` raised 42501 and `CREATE TEMP TABLE` 42P07.

**Cause.** The table is left without an owner, and no ordinary role passed the owner check.

**Fix.** Any role of its session may drop a temporary relation that has no owner, as `DISCARD TEMP` already could. No other session sees it.

**Remaining.** PostgreSQL drops the table, after a wait for its lock. Here it keeps its name until the session drops it, and reading or writing it raises 42501.

**Test.** `SessionPrivilegeTest.replacesATemporaryTableThatHasLostItsOwner`.

**Cost.** None.

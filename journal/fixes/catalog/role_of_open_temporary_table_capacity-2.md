# capacity-2: `DROP ROLE` ignored the temporary tables of open sessions

Found by independent test, capacity-2.

**Symptom.** `DROP ROLE` succeeded although the role owned, or had a privilege on, a temporary table of an open session. PostgreSQL 15 raises 2BP01.

**Cause.** Temporary tables are dropped some time after their session ends, so the check left out all of them; see [rename-7](temporary_privilege_of_dropped_role_rename-7.md).

**Fix.** If temporary relations depend on the role, the statement asks their nodes which of the sessions exist. A node that does not answer, or runs 0.3.0, counts as having none.
In PostgreSQL, `DROP OWNED` drops the tables of other sessions too, so that `DROP ROLE` then succeeds. Here their rows may be in that session's memory, so it leaves them without an owner.

**What failed.** `DROP OWNED` first changed the tables of ended sessions too, and so conflicted with their cleanup (40001).

**Test.** `SessionPrivilegeTest.dropsARoleOnlyAfterTheSessionOfItsTemporaryTable`. Two tests of rename-7 relied on the old behavior: one lost that case, and the other runs `DROP OWNED` first.

**Cost.** A new message, which is sent only in that case. Its answer waits up to 0.5 s for a session to end, since its client may have just closed it.

# rename-7: a new role inherited a dropped role's privilege on a temporary table

Found by independent test, rename-7.

**Symptom.** After another session had run `DROP OWNED`, `DROP ROLE` and `CREATE ROLE`, the new role could read the temporary table, in the session that owns it. It also inherited the ownership of such tables.

**Cause.** Access control lists name their roles. `DROP OWNED` revoked only in its own session's temporary schema, and `DROP ROLE` and `CREATE ROLE` in none.

**Fix.** `DROP OWNED` revokes in all temporary schemas. `CREATE ROLE` removes its name from their lists, as it did from those of permanent objects.
`DROP ROLE` ignores the temporary tables of ended sessions, which are dropped some time later; see [capacity-2](role_of_open_temporary_table_capacity-2.md).

**Test.** `revokesThePrivilegesOnTheTemporaryTablesOfOtherSessions` and `givesANewRoleNoTemporaryTableOfADroppedOne` of `SessionPrivilegeTest`. Both failed without the fix.

**Cost.** Both statements read the list of each temporary relation. Not measured.

# access-15: after `SET ROLE`, a role read another role's temporary table

Found by independent test, access-15.

**Symptom.** In a pool that switches roles, one customer read the report of another. The function of a materialized view could read the temporary tables of the
role that refreshed it.

**Cause.** Temporary tables had no owner.

**Fix.** Each gets an access control list, which is checked as any other and which `GRANT` changes.

**Test.** `SessionPrivilegeTest.keepsATemporaryTableFromAnotherRoleOfItsSession`, `keepsATemporaryTableFromTheRefreshOfAnotherRolesView`.

**Cost.** One more catalog entry for each temporary table, in the existing format. Not measured.

**Open.** `has_table_privilege` and `pg_class.relowner` do not read that list yet. The files `known-issues/access-15_*.slt` show it.

# access-15: after `SET ROLE`, a role read another role's temporary table

Found by independent test, access-15.

**Symptom.** In a pool that switches roles, one customer read the report of another. The function of a materialized view could read the temporary tables of the
role that refreshed it.

**Cause.** Temporary tables had no owner.

**Fix.** Each gets an access control list, which is checked as any other and which `GRANT` changes. So does the sequence of a serial column.
The privilege functions, `pg_class` and the other catalogs read these lists.

**Test.** `SessionPrivilegeTest.keepsATemporaryTableFromAnotherRoleOfItsSession`, `keepsATemporaryTableFromTheRefreshOfAnotherRolesView`, `reportsTheOwnerAndPrivilegesOfATemporaryTable`.

**Cost.** One more catalog entry for each temporary table, in the existing format. Not measured.

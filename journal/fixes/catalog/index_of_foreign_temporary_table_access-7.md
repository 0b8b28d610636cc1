# access-7: any role could drop an index of another session's temporary table

Found by independent test, access-7.

**Symptom.** After `DROP INDEX` by another role, the table accepted a duplicate.

**Cause.** `SystemCatalog.findIndex` did not hide the temporary schemas of other sessions.

**Fix.** It does, and a temporary table now has an owner; see [access-15](temporary_table_without_owner_access-15.md).

**Test.** `SessionPrivilegeTest.hidesTheIndexOfAnotherSessionsTemporaryTable`.

**Cost.** None.

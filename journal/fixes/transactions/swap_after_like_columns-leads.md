# A swap with a table from LIKE undoes an added column

Found by an independent tester (a model).

**Symptom.** A transaction ran `CREATE TABLE n (LIKE t)`. Another added a column to `t`. The first then copied the rows and swapped the tables,
without an error.

**Cause.** The check of [audit-8](swap_beside_column_change_audit-8.md) compares the columns with those at the first read of the rows. `LIKE` reads no
row.

**Fix.** Open, and none was tried. `LIKE` would have to record the definition that it copies.

**Test.** `KnownIssueTest.undoesAColumnThatWasAddedAfterLike`.

**Cost.** None.

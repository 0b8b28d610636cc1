# audit-3, audit-4, audit-5: three more copies missed a concurrent write

Found by an independent tester (a model). All are relatives of [K8](table_replacement_K8.md).

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| audit-3 | A transaction adds a column, fills it by `UPDATE`, drops the old one and renames the new one. A concurrent insert ends up with NULL. | Only the removal of a table was checked. | A column drop after an update or a copy of the table requires unchanged rows, and fails writes that are still open. |
| audit-4 | After a rewriting `ALTER TABLE`, a `READ COMMITTED` query saw another commit in other tables, but not in the rewritten one. | Only the commit compared the versions. | Each statement does, and fails with 40001. |
| audit-5 | A copy of `convoy_index.NAME` replaced the table without a concurrent insert. | The read was recorded under the id of the index. | It counts for the indexed table. |

**Test.** `ColumnReplacementTest`; 13 of its 18 cases failed before.

**Not built.** Tracking which columns a statement copies: the bound plan of an `UPDATE` reads them all. A query counts only together with an update of the same table or [an insert before the drop](client_copies_of_a_column_columns-1.md),
because a migration often queries a table, drops a column and inserts into its own history table. So values that a client inserts into another table after the drop are not checked;
`KnownIssueTest` shows it.

**Cost.** Any update or copy of a table, followed in its transaction by the drop of any column, fails with 40001 beside a write. A drop in a transaction of its own still succeeds.

# columns-1, columns-2, columns-3: a column drop lost a concurrent change

Found by an independent tester (a model).

**Symptom.** A client read a column, inserted its values into another table, and dropped it (columns-1). Or it dropped the column first, and wrote the
values into a new one (columns-2). Both lost a concurrent write. A table swap that also dropped a column undid a concurrent `ADD COLUMN` (columns-3).

**Cause.** The fix of [audit-3](column_replacement_audit-3.md) counted a query only with an update before the drop. That of
[audit-8](swap_beside_column_change_audit-8.md) skipped a table that had lost a column.

**Fix.** A query also counts with an insert before the drop, or an update of its table after it. The columns of every replaced source are checked.

**Test.** `ColumnReplacementTest`. One of its cases had expected the commit of columns-1; its insert now follows the drop.

**Cost.** These transactions fail with 40001 beside a write, whichever columns they read.

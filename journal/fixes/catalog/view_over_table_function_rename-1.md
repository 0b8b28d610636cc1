# rename-1: a view over a function that returns `SETOF` a table broke after a change of its columns

Found by independent test, rename-1.

**Symptom.** After `RENAME COLUMN` the view raised 42703, and after a swap of two names it returned the other column. An added column could capture one of its names.

**Cause.** Since the fix of conduit-3, each call took the current columns of the table, but the stored text of the caller had no reference to that table.

**A fix that failed.** A stored caller kept the function's copy of the columns while the types were equal. That left added and replaced columns wrong, and caused closing-4.

**Fix.** The function stores the id of its table, and a caller [refers to that table's columns by id](../../decisions/catalog/result_tables.md), as if its `FROM` clause named the table.

**Test.** `StoredTextTest.bindsTheColumnsOfAResultTableById` and `protectsTheColumnsThatAPolicyReadsFromAFunction`, which failed without the fix.

**Cost.** The caller protects the table and the columns that it reads, as in PostgreSQL. A policy also refuses a rename of such a column, as one with a subquery does. Time is not measured.

# A table swap undid a concurrent ADD COLUMN or DROP COLUMN

Found by an independent tester (a model).

**Symptom.** A transaction copies a table, another adds or drops a column of it, and the first replaces the table by its copy. Both committed.

**Cause.** The check of [K8](table_replacement_K8.md) compared only the source's id and row version, and such a change alters neither.

**Fix.** Before the commit, the gateway also compares the source's columns with those at the first read. The drop or rename itself detects a later change.

**Test.** `ColumnReplacementTest.failsASwapThatWouldUndoAColumnChange`.

**Cost.** A transaction retains the descriptor of each table that it reads.

# conduit-3: a function that returns `SETOF` a table mislabeled its columns after a migration

Found by independent test, conduit-3.

**Symptom.** After a column was replaced, `SELECT *` in a quoted body returned one column's values under another's name. After a change of a type, it rounded them.

**Cause.** The function had a copy of the columns, and its result was assigned to them by position.

**Fix.** A function with a quoted body [stores its table](../../decisions/catalog/result_tables.md), and each call takes the current columns.

**Test.** `StoredTextTest.returnsTheCurrentColumnsOfATable`.

**Cost.** Two more fields in `FunctionTraits`. `pg_proc` still shows the copy, which also applies while no table applies.

**Open.** A function from before `finalize-upgrade` does not record that it returns a table. It equals one with `RETURNS TABLE`, for which the assignment by position is right. `StoredDefinitionUpgradeTest` shows it.

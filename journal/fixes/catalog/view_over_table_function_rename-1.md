# rename-1: a view over a function that returns `SETOF` a table broke after `RENAME COLUMN`

Found by independent test, rename-1.

**Symptom.** The view raised 42703. After two columns exchanged their names, it returned the other column.

**Cause.** Since the fix of conduit-3, each call took the current columns of the table, but no rename edits the stored text of the caller.

**Fix.** A stored caller keeps the function's copy of the columns while the table has the same types in the same order. `CREATE OR REPLACE` may not change those names while the function has dependents.

**Test.** `StoredTextTest.keepsTheColumnsThatAViewReadsFromAFunctionAcrossRenames`.

**Cost.** A view that is created after the rename needs the old names. A replaced column that leaves the list of types equal is mislabeled in a stored caller, as before the fix of conduit-3.

**Open.** After any other change of the table, a stored caller sees the current columns by name, so an added column can capture one of its names (`known-issues/rename-1_view_over_function_after_added_column.slt`). The full fix, a dependency of the caller on the table, was not attempted.

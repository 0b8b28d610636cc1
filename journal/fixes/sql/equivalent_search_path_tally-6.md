# tally-6: an equivalent search path moved a prepared literal, and a function could not be replaced

Found by independent test, tally-6. Regressions of the fixes of conduit-6 and values-8.

**Symptom.** After `SET search_path` to the same schemas and a change of the time zone, a prepared `timestamptz` literal was read in the new zone.
After finalization, the unchanged `CREATE OR REPLACE` of a 0.3.0 function that returns a table of one column raised 42P13 if a view used it.

**Cause.** `PreparedQuery` compared the setting's text, and PostgreSQL the resolved schemas. `FunctionBinder.checkReplacement` refused the new row result.

**Fix.** If the path or the role has changed together with the zone, both paths are resolved and compared. A function with dependents keeps its stored result when it is replaced.

**Test.** `StoredTextTest.readsAPreparedTimeAgainOnlyForOtherSchemas`; `StoredDefinitionUpgradeTest`. Both failed without the fix.

**Cost.** One catalog snapshot after such a change; not measured. A function of 0.3.0 gets the new result rules only if it is dropped, or replaced while nothing depends on it.

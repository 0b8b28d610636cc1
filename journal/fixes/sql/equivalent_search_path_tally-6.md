# tally-6: an equivalent search path moves a prepared literal, and a function cannot be replaced

Open. Found by independent test, tally-6. Regressions of the fixes of conduit-6 and values-8.

**Symptom.** After `SET search_path` to the same schemas and a change of the time zone, a prepared `timestamptz` literal is read in the new zone.
After finalization, the unchanged `CREATE OR REPLACE` of a 0.3.0 function that returns a table of one column raises 42P13 if a view uses it.

**Cause.** `PreparedQuery` compares the setting's text, and PostgreSQL the resolved schemas. `FunctionBinder.checkReplacement` refuses the new row result, where it could keep the stored meaning.

**Fix.** None was tried. Both fixes are kept, because conduit-6 showed another tenant's rows, and values-8 gave wrong answers.

**Test.** `known-issues/tally-6_equivalent_search_path.slt` shows the first.

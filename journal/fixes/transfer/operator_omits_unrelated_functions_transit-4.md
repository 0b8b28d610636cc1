# transit-4: one operator on an enum cost most functions of a dump

Found by independent test, transit-4. A regression of the fix of [steward-6](function_uses_omitted_operator_steward-6.md).

**Symptom.** With a user's `=` for an enum and `text`, `import` left out every quoted function with `=`, and the policies that called one.

**Cause.** Only the symbol was compared.

**Fix.** An operator with the operand of a user's type counts only for a function that can reach that type, through its own text or that of tables, domains, views and other functions.

**Test.** `ImportedMeaningTest.omitsOnlyTheFunctionsThatReachTheTypeOfAnOperator`.

**Cost.** Not measured. A function that reads a table with such a column is still left out if it has the symbol.

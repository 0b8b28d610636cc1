# reports-4: `alias.*` of a scalar function was a row

Found by independent test, reports-4.

**Symptom.** `jsonb_agg(item.*)` wrapped each value in an object.

**Cause.** Only a bare alias was resolved to the scalar.

**Fix.** `CompositeValues.resolveWholeRow` resolves both forms.

**Test.** `json_row_functions.slt`.

**Cost.** Not measured. No format changes.

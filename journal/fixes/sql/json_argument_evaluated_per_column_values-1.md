# values-1: The JSON functions with several columns evaluated their argument for each

Found by independent test, values-1.

**Symptom.** With a volatile argument, a row of `jsonb_to_recordset` combined the fields of different documents.

**Cause.** Each column's term held a copy of the argument's syntax.

**Fix.** `JsonColumns` binds the arguments once, and the columns read that value.

**Test.** `json_row_functions.slt`.

**Cost.** Not measured. No format changes.

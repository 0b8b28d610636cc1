# values-4: `jsonb_to_record` misread fields for domains and nested arrays

Found by independent test, values-4.

**Symptom.** For a domain over `jsonb`, the string `"123"` became a number. Nested arrays became text elements.

**Cause.** Each user type was taken for `text`, and a nested array for a scalar.

**Fix.** `JsonColumns` resolves the type first. Nested arrays raise 0A000, unless all are empty.

**Test.** `json_row_functions.slt`.

**Cost.** Not measured. No format changes.

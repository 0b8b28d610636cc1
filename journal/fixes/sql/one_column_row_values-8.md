# values-8: The alias of a function with rows of one column was that column

Found by independent test, values-8.

**Symptom.** `jsonb_agg(item)` over `jsonb_to_recordset` lost its objects.

**Cause.** Every function with one result column counted as scalar.

**Fix.** A function with a column definition list returns rows. A function that returns `SETOF` a table with one column stays open: it is stored, printed and backed up as `RETURNS TABLE`, whose single column is a scalar in PostgreSQL too.

**Test.** `json_row_functions.slt`; `known-issues/values-8_set_of_one_column_table.slt`.

**Cost.** Not measured. No format changes.

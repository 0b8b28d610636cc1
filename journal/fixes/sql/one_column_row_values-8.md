# values-8: The alias of a function with rows of one column was that column

Found by independent test, values-8.

**Symptom.** `jsonb_agg(item)` over `jsonb_to_recordset` lost its objects.

**Cause.** Every function with one result column counted as scalar.

**Fix.** A function with a column definition list returns rows. A [new function](../../decisions/sql/meaning_of_stored_definitions.md) that returns a table with one column has a flag for it.
Release 0.3.0 has stored such a function exactly as one with `RETURNS TABLE`, whose single column is a scalar in PostgreSQL too, so only creating it again corrects it.

**Test.** `json_row_functions.slt`; `definition_collations.slt`; `BackupFidelityTest`.

**Cost.** Not measured. A function has a new field from cluster version 5 on. Like one with several columns, such a function raises `0A000` outside `FROM`.

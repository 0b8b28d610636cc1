# reports-5: The JSON of a table's row had the names of a column alias list

Found by independent test, reports-5.

**Symptom.** `to_jsonb(d) FROM docks AS d (dock_id)` had the key `dock_id`.

**Cause.** The keys came from the query's namespace.

**Fix.** The fix of design-7 takes them from the table.

**Test.** `json_row_functions.slt`.

**Cost.** Not measured. No format changes.

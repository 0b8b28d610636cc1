# reports-6: Grouping sets merged a function that returns its argument with that column

Found by independent test, reports-6.

**Symptom.** `ROLLUP (get_region(depot), depot)` returned the detail rows twice.

**Cause.** After inlining, both keys were one column.

**Fix.** Keys on one column that differ in their functions or domains are two spellings of one key, for which grouping sets raise the documented 0A000. The reproduction expects PostgreSQL's rows, and its report accepts this error; the test expects the error.

**Test.** `rare_values.slt`.

**Cost.** Not measured. No format changes.

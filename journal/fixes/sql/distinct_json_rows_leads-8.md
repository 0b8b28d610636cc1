# leads-8: `json_agg(DISTINCT row)` kept equal rows, and `time[]` had a time for infinity

Found by independent test, leads-8.

**Symptom.** The rows `(1.0)` and `(1.00)` were two, and 10 preceded 9. An infinite element became 04:00:54.775807.

**Cause.** `DISTINCT` compared the JSON text. Only the cast of a scalar tested for infinity.

**Fix.** The row's fields are the sort keys, and `DISTINCT` on a `json` argument compares only those. A row with a volatile field is still compared by its text, since a key would evaluate it again. The cast tests each element.

**Test.** `json_row_functions.slt`; `rare_values.slt`.

**Cost.** The result of a function changes: see [the predicate version](../../decisions/sql/predicate_version_3.md).

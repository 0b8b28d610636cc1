# values-5: `jsonb_agg(DISTINCT t)` sorted `timestamptz` values by their text

Found by independent test, values-5.

**Symptom.** The order was wrong in the hour that repeats.

**Cause.** The argument is converted to `json` before the aggregate, which then sorted it.

**Fix.** The unconverted arguments are the sort keys.

**Test.** `json_row_functions.slt`.

**Cost.** Not measured. No format changes.

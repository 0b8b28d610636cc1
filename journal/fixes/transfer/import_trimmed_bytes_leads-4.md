# leads-4: import trimmed `bytea` and `json` values

Found by independent test, leads-4.

**Symptom.** White space was lost, and an empty `bytea` became NULL.

**Cause.** Only text counted as a string.

**Fix.** `bytea` fields are passed on as they are, and so are `json` fields that are not blank.

**Test.** `ImportedColumnTest`.

**Cost.** None.

# backups-12: after an upgrade, a view over a user's table named pg_locks read the catalog relation

Found by independent test, backups-12.

**Symptom.** It counted no rows, without an error.

**Cause.** The view has a reference to the table, but the search found the new system relation first.

**Fix.** A reference that neither a qualified name nor another view explains takes precedence. The conversion is a rule of the log, and could not qualify the text.

**Test.** `ViewNamesTest`.

**Cost.** None.

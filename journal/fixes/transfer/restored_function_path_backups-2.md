# backups-2: a restored function read the tables of its definer's schema

Found by independent test, backups-2.

**Symptom.** A quoted body ignored its caller's `search_path` after a restore.

**Cause.** The path of the definition is only a fallback, but was printed as `SET search_path`.

**Fix.** It is printed [as a path that begins with `pg_caller`](function_path_after_rollback_custody-4.md). Changing the session's path around the statement would have changed the meaning of its types and defaults. A backup of 0.3.0 prints both kinds of function alike, so its restore cannot tell them apart.

**Test.** `RestoredMeaningTest.keepsTheCallersSchemaFirstInAQuotedBody`.

**Cost.** One reserved name in a path.

# backups-9: a user's `setval` took the calls of a restore

Found by independent test, backups-9.

**Symptom.** All sequences stayed at their start.

**Cause.** The definitions called it without a schema, and the binder preferred the user's overload.

**Fix.** A call with a literal name is always the built-in function. For a target of an earlier release, the restore also adds `pg_catalog`.

**Test.** `RestorableBackupTest.callsTheBuiltInSetvalForALiteralName`.

**Cost.** None.

# wire-9: a restore of the source that undid only DDL went unnoticed

Found by independent test, wire-9.

**Symptom.** The older rows kept the default of the lost migration.

**Cause.** The replay compares only commits with published rows.

**Fix.** A commit that follows a schema change is recorded like a copy's snapshot. If the source has then forgotten its confirmation, and no later commit proves the log, all tables are copied.

**Test.** `SourceSettingsTest.copiesAfterRestoreThatUndoesColumn`.

**Cost.** A restart of the source soon after a schema change can cause a copy.

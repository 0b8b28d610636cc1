# leads-5: a schema change that the source had not flushed was adopted

Found by independent test, leads-5.

**Symptom.** After a crash of the source and a second migration, the older rows kept the first default.

**Cause.** A catalog read was dated by the flushed LSN, but an asynchronous commit is visible earlier.

**Fix.** It is dated by the insert LSN. The subscriber commits an empty transaction with an id, so that the source flushes up to there.

**Test.** `SourceSettingsTest.ignoresColumnThatCrashUndoes`.

**Cost.** A schema change can use one transaction id of the source, and wait for its WAL writer.

# operator-11: statements in a retained snapshot are described by the newest catalog

Found by an independent tester (a model).

**Symptom.** With `convoy.snapshot_id`, asyncpg labelled old columns with new names, and dropped tables were not found.

**Cause.** Describing a statement ignored the setting.

**Fix.** It reads the retained snapshot's catalog.

**Test.** `StatementOutcomeTest.describesAStatementInTheRetainedSnapshot`.

**Cost.** None.

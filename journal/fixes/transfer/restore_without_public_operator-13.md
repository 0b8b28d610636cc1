# operator-13: a cluster without the schema `public` could not restore a table

Found by independent test, operator-13.

**Symptom.** The restore failed with 3F000.

**Cause.** The progress table is in `public`.

**Fix.** The restore creates that schema if it is missing, and drops it at its end unless it has restored objects.

**Test.** `RestorableBackupTest.needsNoPublicSchema`.

**Cost.** None.

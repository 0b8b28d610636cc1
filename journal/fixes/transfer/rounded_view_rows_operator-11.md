# operator-11: a logical `restore --table` rounded the rows of a materialized view

Found by independent test, operator-11.

**Symptom.** They took the current column types of the view's tables.

**Cause.** A backup does not have the view's column types.

**Fix.** The restore compares a checksum of the view's rows with that of its parts, and drops the view if they differ. Storing the types would not protect existing backups.

**Test.** `RestorableBackupTest.changesNoValueOfAMaterializedView`.

**Cost.** With `--table`, the parts and the view are read once more. The rounded rows are visible until then.

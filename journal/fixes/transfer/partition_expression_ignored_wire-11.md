# wire-11: SET EXPRESSION on a partition left the old generated values

Found by independent test, wire-11.

**Symptom.** On PostgreSQL 18, the rewrite of a partition that the publication names caused no copy.

**Cause.** Only the root's columns were compared, and such a partition had no version for its rewrites.

**Fix.** Its version is the newest generation expression's OID.

**Test.** `SourceSettingsTest.copiesPartitionWithNewExpression`.

**Cost.** None.

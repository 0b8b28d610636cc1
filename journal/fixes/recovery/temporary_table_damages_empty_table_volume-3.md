# volume-3: a temporary table made an empty table count as damaged

Found by independent test, volume-3.

**Symptom.** After the restore of a file backup and `accept-data-loss`, an intact empty table gave XX001.

**Cause.** The shards still stored a temporary table with the same column names. `DamageDetector` took it for a forgotten replacement of the empty table.

**Fix.** A table outside the user schemas counts as a replacement only within its own schema. Its rows still go to a recovered table.

**Test.** `RolledBackMetadataTest.servesEmptyTableWithColumnNamesOfTemporaryTable`.

**Cost.** None.

# stress-9: A table gave 40001 for good after a rolled-back column change and ALTER TYPE

Found by independent test, stress-9.

**Symptom.** After a rolled-back `ADD COLUMN`, an `ADD VALUE` and a `DROP COLUMN`, every read of the table failed.

**Cause.** The histories of the replica and of the catalog had begun with different labels, and were compared with `equals`.

**Fix.** `ColumnHistory.hasSamePrefix` compares enums by their ids. Affected tables are readable at once.

**Test.** `EnumHistoryTest.readsTableAfterRolledBackColumnChange`.

**Cost.** None known.

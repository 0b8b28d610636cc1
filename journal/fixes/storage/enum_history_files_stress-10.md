# stress-10: Each insert created a segment after ALTER TYPE and DROP COLUMN

Found by independent test, stress-10.

**Symptom.** 12,000 single-row inserts left 11,555 segment files.

**Cause.** As in [stress-9](enum_history_unreadable_stress-9.md), labels were compared. So each write seemed to have columns of its own, which need a segment.

**Fix.** The same comparison by id. Logged compactions name segments, so replicas change the rule only at cluster version 5.

**Test.** `EnumHistoryTest.keepsSmallInsertsInMemoryFromVersion5`.

**Cost.** An upgraded cluster has the fix after `finalize-upgrade`.

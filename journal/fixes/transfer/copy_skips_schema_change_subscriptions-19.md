# subscriptions-19: a copy committed without another table's schema change

Found by independent test, subscriptions-19.

**Symptom.** After one migration, the copied table had its new rows, but another lacked its new column.

**Cause.** The other tables were compared with a catalog read after the snapshot, and the negative result was ignored.

**Fix.** They take their definitions from the copy's snapshot.

**Test.** `SourceChangeTest.commitsCopyWithColumnOfOtherTable`.

**Cost.** None.

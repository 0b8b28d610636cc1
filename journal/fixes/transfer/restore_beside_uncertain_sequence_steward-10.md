# steward-10: after an accepted loss, a restore failed because of an unrelated sequence

Found by independent test, steward-10.

**Symptom.** `restore --table` failed with the 55000 of a sequence that the table does not use. `import` reads the same view.

**Cause.** `convoy.definitions` computes all rows before a filter applies, and since operator-8 raised the error for any sequence whose position is unknown.

**Fix.** Only the readings that a backup makes raise it: those of a repository, a retained snapshot or a read-only transaction. The others show a comment in place of the `setval`.
A restore that would reuse such a sequence finds the comment and fails with the same 55000, so it cannot make the position certain.

**Test.** `RolledBackMetadataTest.restoresTablesBesideUncertainSequence`, which also checks that a backup still fails.

**Cost.** None.

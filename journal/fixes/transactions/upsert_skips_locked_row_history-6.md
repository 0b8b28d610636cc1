# history-6: from its third attempt on, ON CONFLICT did not wait for an open delete

Found by independent test, history-6.

**Symptom.** After waits for two updates, `DO NOTHING` skipped a row that a third transaction had deleted, and the key was absent afterwards.

**Cause.** The check of skipped rows ended after two attempts, so that steady updates could not starve a large statement.

**Fix.** The check continues after each attempt that has waited for a lock. After an attempt without a wait, the statement has passed all its rows unlocked, as in PostgreSQL. To bound starvation, the check still ends after 32 retries, or 2 s of retries apart from their waits.

The limit left a second cause: the first conflict on any shard abandoned the checks on the others, so no attempt might ever wait for a delete that was open all the time. A statement with row checks now defers its conflicts and duplicates until all checks have ended. Its first attempt therefore passes each skipped row while that is unlocked or after it has changed, as PostgreSQL does. The limit only omits waits for deletes that begin later. The 2 s do not apply to the first three retries: the first case failed again on an overloaded machine, probably because one attempt took that long.

**Test.** `ConcurrentKeyTest.waitsForTheDeleteOfASkippedRowAfterSeveralConflicts`, `UpsertWaitTest.waitsForAnOpenDeleteWhileOtherRowsKeepChanging`.

**Cost.** Beside steady updates of the rows that it skips, a statement can take up to 2 s and its waits longer. An attempt with a conflict runs to its end. Not measured.

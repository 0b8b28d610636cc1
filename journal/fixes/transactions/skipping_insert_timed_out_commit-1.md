# commit-1: `DO NOTHING` reached `lock_timeout` beside short updates

Found by independent test, commit-1.

**Symptom.** It failed with 40001, although no lock was held for long. A regression of the fix of history-6.

**Cause.** The check of skipped rows could outlast `lock_timeout`, which ends all retries.

**Fix.** The check ends at half of that timeout.

**Test.** `UpsertWaitTest.skipsRowsThatOthersLockInTurn`.

**Cost.** After that time, the statement does not wait for an open delete of a row that it skips.

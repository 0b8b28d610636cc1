# commit-3: an upsert of a key that its snapshot has twice gets 40001

Open. Found by independent test, commit-3.

**Symptom.** Under `REPEATABLE READ`, a transaction inserts a key that another has deleted since the snapshot. Its upsert of that key then fails. A regression of the fix of N9.

**Cause** (read). The lookup finds both versions, and the plan also updates the deleted one.

No fix was tried: a plan cannot tell the transaction's own row from the other, and choosing one by a window would replace the lookup by a scan. The fix of N9 stays, because it replaced wrong answers, and this error can be retried. `UpsertWaitTest.conflictsOnItsOwnRowIfItSeesTheKeyTwice` shows it.

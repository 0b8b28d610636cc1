# subscriptions-4: WAIT returned before a schema change below its LSN

Found by independent test, subscriptions-4.

**Symptom.** With a backlog behind it, a swap of two tables was missing from a snapshot that had the rest of its transaction.

**Cause.** `MAX_COMMIT_DELAY` allowed commits although an observed change was neither applied nor known to be later.

**Fix.** The delay is gone, as for subscriptions-3.

**Test.** `SourceChangeTest.showsOnlyStatesOfSource`, which compares every snapshot with the source's commits.

**Cost.** As for subscriptions-3.

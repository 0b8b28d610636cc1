# rollout-1: A partial index that two releases had written lacked rows

Found by independent test, rollout-1.

**Symptom.** A new node created an index with `WHERE name ~ '[[:upper:]]'` before `finalize-upgrade`, and a node of 0.3.0 inserted a titlecase letter. Queries then lacked the row for good, and its `DELETE` gave 40001.

**Cause.** Each new index got [predicate version 3](../../decisions/sql/predicate_version_3.md), although nodes of 0.3.0 still maintained it with their own functions.

**Fix.** Below cluster version 5, a new index gets version 2. A node of 0.3.0 reads every index of that version, whichever release has written it.
So until then, a new node refuses (55000) to create an index whose predicate has a changed operation, and to add rows to one. New nodes never read such an index. Deletes still work.

Two alternatives were only read. Computing by the old rules needs functions that nodes of 0.3.0 lack, since the predicate of a build runs on any replica. No log entry of 0.3.0 lowers the version of an index.

A build that a node of 0.3.0 ran, and a resharding, still evaluated the predicate on the replicas of either release. Below version 5, a new replica now refuses such a scan with 57P03, and so does a new worker of a resharding.
The step then runs on nodes of 0.3.0, or waits for the finalization. A permanent error was rejected: it would cancel the resharding, or drop an index that is being rebuilt.
The replica examines the bound filter (`ChangedOperations`), because an index that its transaction has not committed is in no catalog.

**Remains.** While nodes of both releases run, a query with such an operation gets, for each row, the result of the release that evaluates it. That stores nothing in an index.

**Test.** `ChangedPredicatesTest`; `Format4Test`; `ChangedOperationsTest`; `IndexBuildTest.defersAScanWithAChangedOperationUntilFinalization`. The suite has no build of 0.3.0, so the refusal of a resharding's worker has no test in it.
The last two were not run without the fix. On three processes, one of 0.3.0, a build and a resharding each gave an index of 1,628 rows before the fix, and the expected 1,000 after it.

**Cost.** If the upgrade step that drops these indexes is skipped, inserts and updates of their tables fail on new nodes until the index is dropped or the upgrade finalized. A resharding can wait as long. No format changes.

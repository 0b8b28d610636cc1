# rollout-1: A partial index that two releases had written lacked rows

Found by independent test, rollout-1.

**Symptom.** A new node created an index with `WHERE name ~ '[[:upper:]]'` before `finalize-upgrade`, and a node of 0.3.0 inserted a titlecase letter. Queries then lacked the row for good, and its `DELETE` gave 40001.

**Cause.** Each new index got [predicate version 3](../../decisions/sql/predicate_version_3.md), although nodes of 0.3.0 still maintained it with their own functions.

**Fix.** Below cluster version 5, a new index gets version 2. A node of 0.3.0 reads every index of that version, whichever release has written it.
So until then, a new node refuses (55000) to create an index whose predicate has a changed operation, and to add rows to one. New nodes never read such an index. Deletes still work.

Two alternatives were only read. Computing by the old rules needs functions that nodes of 0.3.0 lack, since the predicate of a build runs on any replica. No log entry of 0.3.0 lowers the version of an index.

**Remains.** A build that a node of 0.3.0 runs, and a resharding, still evaluate the predicate on the replicas of either release. So does any query during the upgrade.

**Test.** `ChangedPredicatesTest`; `Format4Test`.

**Cost.** If the upgrade step that drops these indexes is skipped, inserts and updates of their tables fail on new nodes until the index is dropped or the upgrade finalized. No format changes.

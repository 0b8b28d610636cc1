# rollout-1: A partial index that two releases had written lacked rows

Found by independent test, rollout-1.

**Symptom.** A new node created an index with `WHERE name ~ '[[:upper:]]'` before `finalize-upgrade`, and a node of 0.3.0 inserted a titlecase letter. Queries then lacked the row for good, and its `DELETE` gave 40001.

**Cause.** Each new index got [predicate version 3](../../decisions/sql/predicate_version_3.md), although nodes of 0.3.0 still maintained it with their own functions.

**Fix.** Below cluster version 5, a new index gets version 2 if its predicate has no changed operation, and else version 1. New nodes never read the latter, and both releases send it the deletes of all rows.
The converse stays open: a node of 0.3.0 reads such an index, whichever release has written it. It has no version that makes it stop, so the manual asks to drop these indexes before the upgrade.

**Test.** `ChangedPredicatesTest`. The open half needs the earlier build, and has no test.

**Cost.** Such an index must be created again after `finalize-upgrade`. No format changes.

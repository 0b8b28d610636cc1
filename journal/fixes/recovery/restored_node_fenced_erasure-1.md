# erasure-1: a file restore lost the rows of a node that was removed after the backup

Found by independent test, erasure-1.

**Symptom.** All nodes returned to a backup from before a `remove-node`. After `accept-data-loss`, a table had 1,526 of 3,000 rows, and no damage was reported. No release had this bug.

**Cause.** The restored node merged the copy of its evidence in shared memory, which named the node as removed. It was fenced, and its shards continued with empty replicas.

**Fix.** [The copy is removed](../../decisions/recovery/evidence_in_shared_memory.md).

**Test.** `RestoredClusterTest.servesTheRowsOfANodeThatWasRemovedAfterTheBackup`.

**Cost.** N1 and N5 had their wider conditions again, until [a second attempt](../../decisions/recovery/commits_in_shared_memory.md).

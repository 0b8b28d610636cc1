# erasure-3: a start on an old backup overwrote the evidence in shared memory

Found by independent test, erasure-3.

**Symptom.** In the setting of N5, the node that had not rebooted first started on an old backup, and then on an empty disk. An acknowledged commit was lost without an error, against the changelog.

**Cause.** The first start replaced the copy of the evidence with the restored disk's older evidence.

**Fix.** [The copy is removed](../../decisions/recovery/evidence_in_shared_memory.md). [The sync record now names the commit](../../decisions/recovery/commits_in_shared_memory.md), and keeps it until the replica has passed its gate.

**Test.** The second case of `RestoredClusterTest.reportsTheLossIfOneMachineHasNotRebooted`, which was seen failing without the fix.

**Cost.** None.

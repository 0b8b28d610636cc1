# erasure-3: a start on an old backup overwrote the evidence in shared memory

Found by independent test, erasure-3.

**Symptom.** In the setting of N5, the node that had not rebooted first started on an old backup, and then on an empty disk. An acknowledged commit was lost without an error, against the changelog.

**Cause.** The first start replaced the copy of the evidence with the restored disk's older evidence.

**Fix.** None. [The copy is removed](../../decisions/recovery/evidence_in_shared_memory.md). This loss is therefore a case of [N5](erased_abandonment_N5.md), which is open.

**Test.** `KnownDiskIssueTest.servesOlderStateOfRebootedMachineBesideErasedDisk` is expected to fail.

**Cost.** None.

# assumptions-7: an update through a root without an identity failed

Found by independent test, assumptions-7.

**Symptom.** The subscription reported a missing row.

**Cause.** The source logs the identity of the partition, but the change names the root.

**Fix.** The identity of a root is the columns that all described partitions have in theirs.

**Test.** `SourceChangeTest.followsChange`, "the root has no identity".

**Cost.** None.

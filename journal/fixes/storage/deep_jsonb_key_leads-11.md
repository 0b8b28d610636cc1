# leads-11: A deep jsonb key overflowed the stack in the replay

Found by independent test, leads-11.

**Symptom.** A key of 175,000 levels was accepted. After a restart each replay failed with a `StackOverflowError`, and the shard served no table.

**Cause.** Hashing, comparing and printing recursed. Compiled frames are smaller than interpreted ones, so the depth that passed depended on the age of the process.

**Fix.** All three use `JsonbCursor`, which keeps its stack in the heap. Hashes and order are unchanged. New documents have a [limit](../sql/jsonb_depth_stress-5.md). `StateApplier` treats a stack overflow like any other failed entry.

**Test.** `JsonbLimitTest`, which also pins a hash of release 0.3.0.

**Cost.** Not measured.

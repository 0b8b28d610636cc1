# N4: a damaged last commit was dropped with a warning

Known before as N4, and reproduced by independent test.

**Symptom.** After a power loss within 200 ms of a commit, each metadata disk had one flipped bit in its last batch. The cluster served 29 of 30 acknowledged rows.

**Cause.** A replicated metadata group synced its marker only when idle, so every member took the batch for a torn write.

**Fix.** Every metadata replica syncs the marker before it acknowledges. The batch is then damage: an intact copy repairs it, and otherwise statements fail with XX001. Merging the damaged copies was rejected, because it does not help if all lose the page. So was stopping at an invalid record on a majority, because a real torn write would then need an operator.

**Test.** `DamagedDiskTest.syncsTheMarkersOfMetadataMajorityBeforeCommitReturns`.
The tester's script stops in its set-up, because the cluster refuses the connection itself with XX001, for which libpq reports no SQLSTATE. Its replacement reads that from the reply to a startup message, and is otherwise unchanged.

**Cost.** A second sync for each batch of the metadata log, and so in the latency of every commit. [An earlier measurement](../../decisions/recovery/torn_writes_and_damaged_commits.md) has about 200 µs for it on one disk; commits were not measured.

# `CREATE INDEX` failed beside an uncommitted `TRUNCATE`, although the index was stored

Bug repairs-3, found by an independent tester (a model). The fix of [network-2](create_index_beside_truncate_network-2.md) was incomplete.

**Symptom.** 11 of 369 statements failed with 42704, and `convoy.indexes` listed the index.

**Cause.** If `CREATE INDEX` commits between a `TRUNCATE` and its commit, the replacement of the index needs a build of its own.
`IndexBuildWaiter` accepted only a ready replacement.

**Fix.** The session waits for the replacement, and for any replacement of that. The same workload then had no error in 507 statements.

**Test.** `IndexBuildWaiterTest.waitsForEachReplacementThatIsNotReady`.

**Cost.** A cancellation during that wait ends the statement with the notice that the build continues. It does not drop the replacement,
because a match by name and predicate may be another session's index.

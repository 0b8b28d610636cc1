# A merge of boxed numerics exhausted the heap at every start

Bug leads-5, found by an independent tester (a model).

**Symptom.** After a load of values such as `7e-200`, a node of 512 MB ended with `OutOfMemoryError` in a merge, again at each start.

**Cause.** A segment's decoded size counted 8 bytes for a numeric that is a `BigDecimal` of over 100 bytes in a vector.

**Fix.** The estimate counts boxed numerics. That does not help a log that already has the merge, or segments whose header has the old
estimate. So a job also measures each input that it has decoded, and leaves those beyond 40 MB in place. The measure depends only on the
values, so all replicas stop at the same input. The output has a correct header, and the leader's next plan goes on from there.

**Tests.** `MergeInputTest`.

**Cost.** One more pass over the arrays and wide numerics of a merge.

# N69: The test of an open bug was deleted

Found by a review of the tests, N69.

**Symptom.** [spools-10](../optimizer/many_unread_errors_spools-10.md) was open, and had no test since f568833f.

**Cause.** The old test asserted `try` in the scans of a query's first plan. Since [errors are values](../../decisions/optimizer/errors_as_values.md), that query gets `try` only when it is planned again after an error.
The test was deleted with that change, but `DeferredErrors` still catches one exception for each failing row.

**Fix.** A new `KnownCaughtErrorsIssueTest`, in `plan`, is expected to fail. It requires that `try(12 / divisor)` allocates under 16 bytes for each failing row, and first shows that it does so for rows that succeed.
Allocated bytes do not depend on the machine's load. The bug itself is a constant factor of speed, and stays open.

The schedule count of `RandomMigrationTest` and the shard count of `RollingUpgradeTest`, which N69 also names, are unchanged.

**Cost.** None in the product.

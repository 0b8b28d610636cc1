# recovery-11: adding a node made open cursors fail

Found by an independent tester (a model). A cursor got 57P03, "the replica has been closed", without any fault.

**Cause.** A replica was deleted as soon as its group had moved, although running queries had yet to scan it.

**Fix.** It stays until the queries that were running on its node at that moment have ended. Waiting for the horizon was rejected: without a commit,
it cannot tell an old snapshot from a new one.

**Test.** `ReplicaMoveTest.keepsAReplicaUntilItsQueriesHaveEnded`.

**Cost.** An open cursor keeps that disk space, and delays `remove-node`.

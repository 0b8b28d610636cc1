# journey-5: a wait failed as a deadlock while the other transaction was idle

Found by independent test, journey-5.

**Symptom.** Two transactions tried each other's row or table in turn, with a `lock_timeout` of 100 ms. Some attempts got 40001 instead of 55P03.

**Cause.** That of [commit-5](stale_probe_fails_batch_commit-5.md): a probe outlived its wait, and a later wait took it for a cycle.

**Fix.** A probe names the statement that waits for a row, or the start of a wait for a table. Only that wait counts it.

**Test.** `LockTimeoutTest.findsNoDeadlockAmongWaitsThatHaveTimedOut`.

**Cost.** None.

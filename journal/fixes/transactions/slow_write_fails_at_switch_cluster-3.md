# cluster-3: a slow autocommit write failed with 40001 at the switch of a resharding

Found by independent test, cluster-3.

**Symptom.** A statement that had run for 10 s, or for `lock_timeout`, was not repeated.

**Cause.** Its first attempt had used up the time for retries.

**Fix.** When that time has expired, the statement reads the shard map. If that has changed since its attempt began, the time starts again. This covers every origin of the error, including the commit log.

**Test.** `WriteAtSwitchTest`.

**Cost.** One metadata read before a statement gives up.

# SubscriptionFaultTest killed the node after its copy had committed

Found by a run on a busy machine.

**Symptom.** `killDuringCopy` read 200,000 rows where it expects 0.

**Cause.** By reading: the test waited for `copied_row_count > 0`, which stays true after the copy. Nothing kept the copy from committing between that read and the kill.

**Fix.** The source has an empty table `barrier`, whose index a transaction locks after the copy's snapshot. The copy reads the other tables, but cannot end. The test releases the lock after the kill and its assertion. The assertions, limits and workload are unchanged.

**Test.** `SubscriptionFaultTest`, on PostgreSQL 15 and 18.

**Cost.** None.

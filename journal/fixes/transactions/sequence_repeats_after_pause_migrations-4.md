# migrations-4: a query on a paused node continued with the replaced counter of a sequence

Found by independent test, migrations-4.

**Symptom.** Two statements returned the same values.

**Cause.** The statement had lost its lock with its epoch, and allocations carry no epoch.

**Fix.** After each allocation and each `setval`, the node asks whether the epoch has ended, and then discards the values and raises 40001. Refusing a replaced counter on the leader would miss the allocations between the copy of the counter and its commit. An epoch in the command would save the request, but only from the next cluster version on.

**Test.** `LostLockTest.failsACursorThatHasLostTheLockOfItsSequence`.

**Cost.** One more request to the metadata leader, without a log entry, for each block of values. Not measured.

# mirror-2: After a table rotation, DDL that followed a refresh named the previous table

Found by independent test, mirror-2. A regression of the fix of interval-1.

**Symptom.** The source renamed `orders` and created it again. A view that was created directly after `REFRESH PUBLICATION` stayed on the renamed table.

**Cause.** The temporary name of interval-1 had replaced the wait of connector-7, also for a running subscription.

**Fix.** The refresh waits again. The temporary name remains for the cases that used to raise an error: `copy_all`, and a subscription that is disabled or has failed, also during the wait.
The wait precedes the read of the subscription's entry, so a failure during it causes no 40001.

**Test.** `SubscriptionTest.refreshesDirectlyAfterTheSourceHasSwappedTables`, whose new assertion failed first.

**Cost.** One more connection and read of the source's catalog for each refresh, and after a rotation a wait for the lag. Not measured.

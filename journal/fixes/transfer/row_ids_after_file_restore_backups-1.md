# backups-1: restored rows had the ids of new ones

Found by independent test, backups-1.

**Symptom.** After a repository restore into a cluster that came from a file backup, `DELETE` removed other rows than it selected.

**Cause.** The restore ended the gateways' epochs only for a backup with another cluster id. A copy has the same id, and registers its gateways under the same numbers.

**Fix.** Every restore ends the epochs whose numbers the backup may contain. The log entry and its rule are unchanged.

**Test.** `RestoredMeaningTest.keepsNewRowsApartFromRestoredOnesInACopiedDirectory`. The tester's script passed with this fix. Since the fix of N1 it stops in its set-up, because the restored directory waits for `accept-data-loss`. The test has the same steps, and removes the sync record as a reboot does.

**Cost.** A restore into the cluster of the backup can now also abort open transactions with 40001, once for each gateway.

# assumptions-11: a schedule replaced that of the same bucket on another server

Found by independent test, assumptions-11.

**Symptom.** One repository got no further backups.

**Cause.** Schedules and statuses had the URI as their key.

**Fix.** A repository is identified by its URI and endpoint. Its key is the URI unless another one has that, so existing keys and metrics stay.

**Test.** `BackupSeriesTest.keepsAScheduleForEachServer`.

**Cost.** After a change of its endpoint, end the old schedule.

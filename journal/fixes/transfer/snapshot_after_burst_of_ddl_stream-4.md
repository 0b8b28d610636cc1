# stream-4: after a burst of DDL, a subscription waited for any open transaction

Found by independent test, stream-4.

**Symptom.** Nothing was applied until an unrelated write transaction ended, although the DDL had stopped.

**Cause.** After 20 differences the subscriber requested a snapshot, and waited for it without a timeout.

**Fix.** That wait has a `lock_timeout` of 1 s, after which the subscriber logs it and returns to the stream. The timeout doubles until the position advances, so continuous DDL with long transactions still gets a snapshot.

**Test.** `SourceTransactionTest.returnsToStreamWhenSchemaChangesEnd`.

**Cost.** Each return reads the backlog again. The last wait can outlast the DDL by about the duration of the burst.

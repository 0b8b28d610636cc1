# subscriptions-8: half of a transaction showed while it waited for a standby

Found by independent test, subscriptions-8.

**Symptom.** A transaction attached a partition and updated a total. Convoy showed only the total.

**Cause.** The stream has a commit once it is flushed, but the catalog only after its wait for a synchronous standby.

**Fix.** `CommitVisibility` tests the streamed transaction ids against the source's snapshot. If a running one holds a lock of DDL, the catalog read waits. Waiting for every transaction would deadlock where Convoy is that standby.

**Test.** `SourceChangeTest.hidesTransactionThatWaitsForStandby`.

**Cost.** One more query before each commit. Not measured.

# leads-10: a copy and the source's commits waited for each other

Found by independent test, leads-10.

**Symptom.** With Convoy as the synchronous standby, the source accepted no further commit.

**Cause.** The snapshot waits for running transactions, which waited for a stream that was closed.

**Fix.** While the subscriber has no stream, `CommitAcknowledger` confirms the source's log over a physical connection without a slot. It does so only if the setting names the subscription and the other standbys are too few. The slot cannot confirm instead, since it could pass the snapshot's LSN.

**Test.** `SourceChangeTest.copiesAsSynchronousStandby`.

**Cost.** Those commits return before Convoy has them, and wait about a second for the acknowledger. A copy has one more connection.

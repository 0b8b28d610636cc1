# wire-7: a cancelled subscription statement committed, or left its slot

Found by independent test, wire-7.

**Symptom.** `DISABLE` gave 57014 although it had committed. `CREATE SUBSCRIPTION` left a slot that retained the source's log.

**Cause.** The cancellation interrupted the statement's thread, and was raised without awaiting it. The interrupt also closed the connection that would have dropped the slot.

**Fix.** The first commit and the cancellation exclude each other: a statement that has begun to commit runs to its end. A new slot is dropped over a new connection, after the first one's backend has ended.

**Test.** `SourceChangeTest.reportsCancellationOnlyWithoutEffect`.

**Cost.** A cancelled statement returns after its cleanup, or after 10 s. `DROP SUBSCRIPTION` cannot be cancelled once it has stopped the subscriber.

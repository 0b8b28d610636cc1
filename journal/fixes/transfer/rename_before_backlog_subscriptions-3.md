# subscriptions-3: a rename was applied before the commits that preceded it

Found by independent test, subscriptions-3.

**Symptom.** With a backlog, the live name showed a partly filled staging table.

**Cause.** The tracker adopted the latest definition at the first matching Relation message, and let commits proceed after one second.

**Fix.** After any difference in the catalog, nothing commits until the stream has passed that read. [The decision](../../decisions/transfer/subscription_definitions_at_an_lsn.md) has the options.

**Test.** `SourceChangeTest.showsOnlyStatesOfSource`, which compares every snapshot with the source's commits.

**Cost.** A backlog that precedes a schema change is applied in one commit. Not measured.

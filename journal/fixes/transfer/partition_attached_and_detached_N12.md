# N12: snapshots lacked a partition that was attached and detached again

Known from release 0.3.0, N12.

**Symptom.** During a backlog, the snapshots between both changes lacked its rows. The same held for a child by `INHERITS`.

**Cause.** Neither the stream nor the parent's catalog rows have a trace. If the partition is dropped too, only the delayed statistics have one.

**Fix.** `Versions.detachVersion` reveals a detach. For a drop, a subscription with such a table commits only at a `CommitPoint`, an LSN at which it has read the catalog. [The decision](../../decisions/transfer/subscription_commit_points.md) has the options.

**Test.** `SourceChangeTest.hidesChildThatWasAttachedAndDropped` and `showsOnlyStatesOfSource`, and `RandomSubscriptionTest`.

**Cost.** Such a subscription applies a backlog in one commit, and reads the catalog twice for each commit. DDL on unrelated tables can delay it. Not measured.

# N12: snapshots lacked a partition that was attached and detached again

Known from release 0.3.0, N12.

**Symptom.** During a backlog, the snapshots between both changes lacked its rows.

**Cause.** Neither the stream nor the parent's catalog rows have a trace.

**Fix.** `Versions.detachVersion` covers the first column of every table, which a detach updates, and the count of deletions from `pg_inherits`. A difference delays commits until the stream has passed it. **Still open:** if the partition is dropped too, only that count changes. The source publishes it seconds later, or never with `track_counts = off`. Committing only at catalog reads would close that, but apply every backlog in one commit.

**Test.** `SourceChangeTest.showsOnlyStatesOfSource`, which compares every snapshot with the source's commits. `KnownSubscriptionIssueTest` shows the open part.

**Cost.** DDL on unrelated tables can delay the commits of a subscription with a partitioned table. Not measured.

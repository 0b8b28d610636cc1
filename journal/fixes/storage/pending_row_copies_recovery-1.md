# A delete's result depended on the progress of compaction

Bugs recovery-1, suspicions-2 and suspicions-3, found by an independent tester (a model).

**Symptom.** After a link had failed for six seconds, one replica of a table kept 600 deleted rows and returned them. A large
`UPDATE` of a table with a primary key, and a repeated step of an index build, did the same.

**Cause.** A prepare that arrives again after its commit stores a pending copy of its rows, with the same row ids, until the orphan
sweep aborts it. `RowLocations.find` stopped at the first copy. A replica that had run a merge found the committed copy and accepted a
delete; one that had not found the pending copy and answered `Blocked`.

**Fix.** The search has a fixed precedence: the deleting transaction's own copy, then the committed one, then a pending segment of
another transaction. Pending rows are never compacted, so no step depends on the layout. The first step is needed because the late
transaction's deletes can arrive again too: ignoring only the copies of other transactions left that case open.

A pending copy among the recent rows still blocks a delete. Released builds always searched all recent rows, so this was their result on
every replica, and a replay must not change it.

**Tests.** `LateCommandTest`.

**Cost.** A delete of recent rows also walks the index of segments, but reads none. If a released build answered `Blocked` because of a
pending segment, a replay of that entry accepts it. The opposite choice would drop the deletes that it had acknowledged.
[A later fix](replayed_rejections.md) deals with the writes that such a delete then blocks.

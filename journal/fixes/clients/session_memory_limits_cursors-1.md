# The limit of session memory refused small sessions (cursors-1, cursors-2) and pgjdbc's rollback (cursors-7)

Found by an independent tester (a model), after savepoints and the rows of cursors began to count as session memory. Each raised 53200:

- 50 sessions with one idle cursor each failed another session's savepoints, prepared statements and second cursor. A single cursor was exempt from the limit, but counted in the total that the others were checked against.
- `SAVEPOINT` failed while other queries spilled, because `tryResize` also applies the node's spill limit.
- At the limit, `Connection.rollback()` failed, because pgjdbc prepares `ROLLBACK` under a name. The limit of 10,000 statements had the same effect.

`SessionQuota` now counts only what its limit applies to, and reserves with `resize`. Named objects and the rows of cursors have separate quotas, and a session's largest cursor is in neither.
One quota for both was rejected: sessions with two cursors each would still fail the savepoints of others.
Statements that free objects may exceed the limits by 100 statements and 32 KiB. Exempting them entirely was rejected, because their text can be of any size.

Tests: `SessionMemoryTest`, `SessionRetentionTest`. Cost: the two quotas can take two tenths of the heap instead of one, from the node's query memory. At the hard limit of that memory, a session above 128 KiB still gets 53200.

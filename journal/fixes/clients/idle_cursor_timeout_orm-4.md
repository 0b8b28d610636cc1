# The query of an idle cursor ran past statement_timeout

Found by an independent tester (a model). After `FETCH 10`, workers ran ahead into an expensive part of the query that produced no rows, so no full buffer stopped them, and no command was running that could time out.

`ReadAheadTimer` counts the coordinator's ticks in which nobody reads and some node reports that it computes. A read or a chunk for the root fragment resets it.
Past the last read's `statement_timeout`, the query fails with 57014, as a `FETCH` that waited for those rows would have.

A plain timer from the last `FETCH` was rejected, because it fails cursors that are only idle, or slower than their timeout in total. Suspending the workers
needs a new message, and was not built. As in PostgreSQL, `pg_cancel_backend` has no effect on an idle connection; `pg_terminate_backend` ends its queries.

Tests: `ReadAheadTimerTest`, `SessionRetentionTest.stopsTheQueryOfAnIdleCursorAtTheStatementTimeout`. Cost: one count of inboxes per tick for each idle cursor that has a timeout.

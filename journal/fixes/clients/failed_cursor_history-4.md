# history-4, transactions-11: a cursor skips rows after a failed `FETCH`

Found by an independent tester (a model).

**Symptom.** A `FETCH` timed out while it sent rows. After `ROLLBACK TO`, the cursor went on behind them and ended normally.

**Cause.** Only a failure of the query itself was remembered, not one of formatting, sending or pausing.

**Fix.** A portal is active from the moment that a statement starts it or reads from it. Any failure of that statement fails the active portals, which
then give 55000. Other cursors stay usable.

**Test.** `StatementOutcomeTest.failsACursorWhoseRowsWereNotSent`.

**Cost.** A pass over the session's open portals per message.

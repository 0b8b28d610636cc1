# A transaction read a replaced table without its own writes

Id: transactions-6. Found by an independent tester (a model).

**How it showed.** A `READ COMMITTED` transaction had written to a table that another session then rewrote, truncated or created again. Its next query lacked those writes; only `COMMIT` failed.

**Cause.** The writes belong to the old table id, and each statement took the newest schema without comparing it with them.

**Fix.** When the schema has changed, `GatewayTransaction` fails the statement with 40001 if a committed table that it has written is gone. `ROLLBACK TO` a savepoint before the write lets the transaction continue.

**Tests.** `SchemaRaceTest.failsAStatementThatWouldMissTheWritesOfItsTransaction`, and `continuesAfterATransactionReplacesATableThatItHasWritten` for the opposite.

**Cost.** One search of the schema per written table and statement. The transaction could not have committed anyway.

# clients-7, clients-10: pipelined inserts ignore schema changes and `REVOKE`

Found by an independent tester (a model).

**Symptom.** Inserts that were sent after `SET DEFAULT`, `REVOKE` or `DROP ROLE` had returned used the old default and the old privileges.

**Cause.** A run of pipelined inserts shared the catalog of its first statement, without a bound.

**Fix.** Statements that had been received before the catalog was read can share it. After each further read from the socket, the next statement
compares the catalog's version with the newest one, and starts a new run if it differs. A check only at the end of the run would have had to fail the
whole run.

**Test.** `StatementOutcomeTest.appliesASchemaChangeWithinAPipeline` and `appliesARevocationWithinAPipeline`.

**Cost.** One metadata round trip per read from the socket, during which further statements accumulate in its buffer of 64 KiB.

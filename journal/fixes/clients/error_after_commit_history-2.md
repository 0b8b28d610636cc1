# history-2, history-6, transactions-1, clients-2, drivers-3: a write commits, and then fails

Found by an independent tester (a model).

**Symptom.** A prepared autocommit write with `RETURNING *` got 0A000 after `ADD COLUMN`, although it was stored. pgjdbc and asyncpg repeat a
statement after that error, so it was stored twice. A `RETURNING` value outside the range of dates (22008) and a wrong count of result formats (08P01)
also failed after the commit.

**Cause.** An autocommit write commits inside its retry loop, and these three checks ran afterwards.

**Fix.** The portal checks the result's columns and formats between binding and running, and `RowWriter` checks the range of returned values. Any
failure that still follows the commit, such as an exhausted heap, is reported as 08007 by `Portal.checkNotCommitted`.

The alternative was to commit after the rows are sent, as PostgreSQL does. It was not built: a conflict at the commit could no longer be retried, and
a client that does not read would hold locks.

**Test.** `StatementOutcomeTest.storesAWriteExactlyIfItSucceeds` fails five kinds of write at seven steps in four message sequences, and compares the
reply with the table. Four of the steps failed before the fix. The conversion to 08007 has no test, because no input is known to reach it.

**Cost.** One comparison per returned date or timestamp.

# backups-7: a table answered as empty at the start of a repository restore

Found by independent test, backups-7.

**Symptom.** It also accepted writes.

**Cause.** The request that marks the tables followed the commit of their definitions.

**Fix.** The command marks them in the transaction that creates them, and the checks are added there too.

**Test.** `RestorableBackupTest.marksATableInTheTransactionThatCreatesIt`.

**Cost.** Of definitions beyond 24 MiB, only the last transaction marks the tables.

## The logical restore

Its tables had some of their rows until it ended, also after an interruption, and a backup copied them so (independent test, runbook-9). They now get the same mark, with an id of their own, which a session with `convoy.restore_mode` passes.
The last transaction removes it. Each earlier transaction of a large catalog marks its tables too, in both kinds of restore, which ends the limit above.

The mark of an ordinary role stops neither backups nor, from cluster version 5 on, a resharding, since any owner can set it. Below cluster version 5 nothing is marked, since a node of 0.3.0 could not load the table.

**Rejected.** Loading under other names, which views and functions would have to follow. One transaction, which cannot be resumed.

**Test.** `RestorableBackupTest.refusesStatementsUntilALogicalRestoreIsComplete`.

**Cost.** Two empty `COPY` statements for each table; not measured. Backups and reshardings are refused during a superuser's logical restore.

# backups-7: a table answered as empty at the start of a repository restore

Found by independent test, backups-7.

**Symptom.** It also accepted writes.

**Cause.** The request that marks the tables followed the commit of their definitions.

**Fix.** The command marks them in the transaction that creates them, and the checks are added there too.

**Test.** `RestorableBackupTest.marksATableInTheTransactionThatCreatesIt`.

**Cost.** Of definitions beyond 24 MiB, only the last transaction marks the tables.

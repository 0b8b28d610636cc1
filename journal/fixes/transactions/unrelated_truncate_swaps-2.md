# The truncation of an unrelated table fails a complete swap

Found by an independent tester (a model).

**Symptom.** A transaction reads `settings`. Another truncates it, and inserts into `events`. The first then copies and replaces `events`, and gets
40001, although its copy has every row. 1ab9eb4e commits it.

**Cause.** Since the fix of binder-1, any table may hold the rows of a source that another transaction has replaced, so each removed table must be
unchanged since that read.

**Fix.** A removed table is exempt if it had the same id and name at the transaction's first read, and another table has taken the source's name.
It is still checked against the transaction's own reads of it. A table that was created, renamed, truncated or rewritten since is not exempt, because
nothing records where its rows came from. Nor is any table if the source is gone without a successor: its rows may have moved to an existing table.

**Test.** `TableReplacementTest.commitsASwapAfterTheReplacementOfAnotherTable`; `failsACopyWhoseSourceMovedToAnExistingName` for the limits of the exemption.

**Cost.** A transaction retains the map of tables from its first read. One map for each read would be more exact, but has no bound on its memory.

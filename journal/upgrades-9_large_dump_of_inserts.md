# upgrades-9: `import` failed on a large table of a `pg_dump --inserts` file

**Found by** an independent tester (a model), with 140,000 rows of 2 kB. 1ab9eb4e loaded them, in several transactions.

**Cause.** A table is now one transaction. A shard's share of each statement of 1 MiB was too small for a segment, so it stayed on the heap, up to the limit of 64 MB.

**Fix.** 32 statements are pipelined, and the server writes their rows together.

**Test.** `TransferLimitTest.importsALargeDumpOfInserts`.

**Cost.** The client holds 32 MiB of statements for each job.

**What remains.** The server does not combine statements with `ON CONFLICT`, so such a table in a dump with `--on-conflict-do-nothing` still fails, and stores nothing.
`TransferLimitTest.stillRefusesALargeDumpWithConflictClauses` shows it. A staging table would lose the order of rows with equal keys, and a segment for every small write would leave the
number of files unbounded; neither was built.

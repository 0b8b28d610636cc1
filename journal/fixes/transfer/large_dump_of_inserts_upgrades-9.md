# upgrades-9: `import` failed on a large table of a `pg_dump --inserts` file

**Found by** an independent tester (a model), with 140,000 rows of 2 kB. 1ab9eb4e loaded them, in several transactions.

**Cause.** A table is now one transaction. A shard's share of each statement of 1 MiB was too small for a segment, so it stayed on the heap, up to the limit of 64 MB.

**Fix.** 32 statements are pipelined, and the server writes their rows together. It does not combine statements with `ON CONFLICT`, so `InsertPipeline`
makes those longer: 512 KiB for each shard, up to 24 MiB and about half of the limit on tokens. A first version with 32 MiB exceeded the limit of a message.

That was not enough with about 100 shards, or with `ON CONFLICT` on a small node. After 53200 or 54000, the table is now loaded again into a temporary table with the same defaults and keys,
one statement for each transaction. Its primary key keeps the first of equal keys. One `INSERT ... SELECT` then copies the rows, so the table is still loaded completely or not at all.
With `ON CONFLICT`, that statement ran out of memory too; `NOT EXISTS` skips the stored keys instead. Converting the rows to `COPY` was no remedy: 165 MB exceeded the same limit on 192 shards and 512 MB.

**Tests.** `TransferLimitTest.importsALargeDumpOfInserts`, `StagedDumpTest`.

**Cost.** The client holds 32 MiB of statements for each job. A staged table is written twice, and needs the `TEMPORARY` privilege, and `SELECT` on a table that existed.
165 MB took 38 s on 192 shards, and 31 s with 1ab9eb4e (one run each). A key that another client inserts during the last statement fails the load.

# leads-12, K69: tables of a dump were loaded in part

**Found by** an independent tester (a model). A bad value in one partition left the others loaded, and a key that only partitions had
vanished without a message. A dump made with `--inserts` was documented as not atomic.

**Cause.** Each `COPY`, and each batch of `INSERT` statements, was a transaction.

**Fix.** `DumpedRows` loads all rows of a table and its partitions in one transaction. What only a partition has is printed as `left out:`.

**Test.** `DumpImportTest.loadsAllPartitionsOrNone`, `loadsAllInsertsOfATableOrNone` and `reportsWhatOnlyAPartitionHas`.

**Cost.** The partitions of one table are no longer loaded in parallel. Tables of `INSERT` statements now are.

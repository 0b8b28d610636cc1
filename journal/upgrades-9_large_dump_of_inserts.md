# upgrades-9: `import` failed on a large table of a `pg_dump --inserts` file

**Found by** an independent tester (a model), with 140,000 rows of 2 kB. 1ab9eb4e loaded them, in several transactions.

**Cause.** A table is now one transaction. A shard's share of each statement of 1 MiB was too small for a segment, so it stayed on the heap, up to the limit of 64 MB.

**Fix.** 32 statements are pipelined, and the server writes their rows together. It does not combine statements with `ON CONFLICT`, so `InsertPipeline`
makes those longer: 512 KiB for each shard, up to 24 MiB and about half of the limit on tokens. A first version with 32 MiB exceeded the limit of a message.

**Test.** `TransferLimitTest.importsALargeDumpOfInserts`.

**Cost.** The client holds 32 MiB of statements for each job.

**What remains.** By calculation, a share can still be small with more than about 100 shards, or with `ON CONFLICT` and short values if columns times shards exceeds about 1,000.
Such a table fails, and stores nothing, from 64 MB of small writes on each shard. A staging table would lose the order of rows with equal keys, and a segment for every small write would leave the
number of files unbounded; neither was built.
A small node refuses it earlier, at its limit for uncommitted rows, and its memory also [limits the statements](repairs-4_conflict_dump_memory.md).
With 512 MB, a table of 165 MB fails on 192 shards, which `KnownImportIssueTest` shows. With `ON CONFLICT` it fails on 64 shards, where 1ab9eb4e loads it.

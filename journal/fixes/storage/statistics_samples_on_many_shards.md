# `ANALYZE` exhausted the heap on many shards

Found by the test of [upgrades-9](../transfer/large_dump_of_inserts_upgrades-9.md). With 40,000 rows of 4 kB on 192 shards and a node of 512 MB, `ANALYZE` failed with "out of memory", as did the automatic
analysis. In one run another session lost its connection. 1ab9eb4e fails in the same way.

**Cause.** A sample was limited to 1 MiB for each shard, but their sum was not, and one node holds and decodes them all.

**Fix.** Each sample is thinned when it arrives, so that all together take a 32nd of the heap.

**Test.** `StagedDumpTest.importsALargeDumpOfInsertsOnManyShards`.

**Cost.** Smaller samples of wide tables, on a node with less than 32 MiB of heap for each shard.

# K69: a batch reports a duplicate key for its last statement

A documented limit, which an independent tester (a model) confirmed.

**Cause.** Pipelined inserts were acknowledged while their rows were buffered. The shards found the duplicate afterwards.

**Fix.** [Write sets](../../decisions/clients/write_sets.md) are checked before any reply. `RandomPipelineTest` failed without them.

**Bulk loads.** After 4 MiB without a Sync, inserts at first stayed buffered, because a transaction holds only 64 MB of small writes per shard. Now the lookahead grows with the shard count instead,
so that each set gives each shard a segment, and `InsertBatch` is gone. Two other fixes were not built: withheld replies cannot undo a later Parse, and a lookup before each reply misses a concurrent insert.
`BatchConflictTest` has the case.

# K69: a batch reports a duplicate key for its last statement

A documented limit, which an independent tester (a model) confirmed.

**Cause.** Pipelined inserts were acknowledged while their rows were buffered. The shards found the duplicate afterwards.

**Fix.** [Write sets](../../decisions/clients/write_sets.md) are checked before any reply. `RandomPipelineTest` failed without them.

**What remains.** After 4 MiB of messages without a Sync, the transaction's inserts are still buffered. It fails and stores nothing, so only the position of the error is wrong.

# ledger-4: a commit after accept-data-loss was acknowledged, and stored nothing

Found by an independent tester (a model). The transaction's prepares were only on the abandoned nodes.

**Cause.** The gate fenced the shard at its first attempt after the acceptance, up to 500 ms after the command had returned.

**Fix.** The gate fences the shard before it reports the loss, and the command needs that report. A fence by the command itself was rejected: it raises no terms,
so a repeated command could leave a running shard in an era whose positions are refused.

**Tests.** `AcceptedShardLossTest.refusesTheCommitOfALostPrepareOnceTheLossIsReported`, and the check of [ledger-3](commit_across_metadata_loss_ledger-3.md) in the simulation.

**Cost.** Open transactions that wrote the shard fail with 40001 also if a node with the data starts after the report.

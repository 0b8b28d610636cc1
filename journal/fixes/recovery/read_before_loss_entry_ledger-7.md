# ledger-7: after a loss of metadata, an index was rebuilt from a lagging replica

Found by an independent tester (a model). The index became ready with 1,000 of 21,000 rows.

**Cause.** Until the commit log had recorded the entry that accepts the loss, read tokens carried the old position of the surviving metadata. A replica that had only that position
served them, without the lost commits that the shard's majority had resolved.

**Fix.** Views give the version of the loss as each shard's base version, which only that entry resolves. A replica without it waits up to 1 s and then gives 57P03, and writes are repeated.
Refusing all views during a pending loss was rejected: one shard without a leader would stop all statements, and its own move needs a view.

**Test.** `AcceptedMetadataLossTest.readsOnlyFromAReplicaThatHasTheLossEntry`.

**Cost.** After a loss of metadata, statements wait for one or two ticks of the metadata leader.

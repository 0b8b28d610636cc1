# A removed node answered queries with 72000

Found by an independent tester (a model). Beside steady writes, 6 of 98 queries through a node failed with "snapshot too old" around its removal, and none of 3,528 through another node.

**Cause.** The horizon ignores a node that has left, so the shards collect its snapshots.

**Fix.** Such a query fails with 57P01 and names the removal, as a write does. Refusing every snapshot was rejected: `admin remove-node` may poll `convoy.nodes` through that node.

**Test.** `RemovedNodeQueryTest`.

**Cost.** None.

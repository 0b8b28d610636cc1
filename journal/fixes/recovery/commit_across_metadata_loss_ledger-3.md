# ledger-3: a repeated commit stopped an intact shard for good

Found by an independent tester (a model). The lost metadata entries had ended the epoch of a gateway that was cut off, and a shard had aborted its prepare.
After `accept-data-loss`, the gateway's retry committed. Every statement on the shard then failed with XX001.

**Cause.** The surviving log took the epoch for live.

**Fix.** An accepted loss of metadata ends all epochs. A gateway that sees a new era registers again before its next transaction.
A commit that was first sent in an earlier era and is then refused gets 08007, because a lost entry may have committed it.

A developer (a model) found two more uses of lost entries by reading:

- A transaction with a snapshot from before the loss could make its first write in the next epoch, and commit rows of a lost table definition. It now fails with 40001.
- The catalog version, which is the key of cached plans, was the index of a metadata entry, and a new era uses lost indexes again. It now includes the era.

**Tests.** `AcceptedMetadataLossTest`. In `RecoverySimulationTest`, no prepare from before an accepted loss may commit after it.

**Cost.** An accepted loss of metadata fails all open transactions that write. Each gateway logs one more registration in each era.

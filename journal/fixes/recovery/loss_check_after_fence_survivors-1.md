# survivors-1: after a fence, a shard's leader needed the metadata group for writes

Found by an independent tester (a model). The data nodes had restarted once, and no loss was ever accepted. The shard's leader then lost its links to the metadata members, and inserts through other nodes hung.

**Cause.** The fix of [ledger-2](partial_commit_after_loss_ledger-2.md) made a leader ask the commit log for a pending loss once in every era, and after every refused entry.

**Fix.** A leader asks only about a loss that its process knows of (`AcceptedLosses`). A shard continues after a loss only through a recovery gate that has read the acceptance and then polled every member,
so polls and their replies now carry the era of each loss. A process that starts later reads the floor in its own gate. All replicas ask in the background until the loss has ended, so a later leader need not.

Comparing the sender's position with the leader's log was rejected: a truncated log cannot answer, and the leader would have to ask again.

**Test.** `AcceptedShardLossTest.writesAfterAFenceWithoutReadingTheFloor`.

**Cost.** One map in each poll and reply, which is empty without a loss. A leader that has not yet heard of an accepted loss of metadata answers a write with XX001 instead of 57P03, until it has the loss entry.

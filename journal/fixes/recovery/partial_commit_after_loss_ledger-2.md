# ledger-2: accept-data-loss committed a prefix of a transaction

Found by an independent tester (a model). The survivor held a `DELETE` but not its `ROLLBACK TO`, and the majority was lost just after the commit. The table was then empty.

**Cause.** Only archived outcomes were compared with the end of the surviving log. Unresolved ones reached the shard unfiltered: in the entry that accepts the loss,
and before it in any entry of a gateway or of the orphan sweeper. The shard commits whatever prepares it has.

**Fix.** The archive keeps every unresolved outcome, and the entry takes all its outcomes from there. Until the commit log has recorded that entry, the shard's leader proposes no other
outcome and no prepare (`PendingLossCheck`). The shard's position therefore stays a lost one, at which no replica serves a read.
Filtering the commit log alone was rejected, because gateways keep outcomes in their views, and repeat entries that they encoded earlier.

**Tests.** `AcceptedShardLossTest.discardsAnUnresolvedCommitOfWhichAPrefixSurvives` and `discardsThatCommitIfAGatewaySendsItBeforeTheLossEntry`.

**Cost.** After an accepted loss, writes wait for one or two ticks of the metadata leader. At first the check also ran after every fence ([survivors-1](loss_check_after_fence_survivors-1.md)).

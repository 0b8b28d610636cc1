# survivors-3: a COMMIT succeeded after accept-data-loss had discarded its rows

Found by an independent tester (a model). The commit was logged before the fence, and its reply reached the gateway after the loss was accepted.

**Cause.** The gateway passed on every reply that said "committed".

**Fix.** Before it returns, the command tells every node that it reaches the era that follows each loss. A gateway gives 08007 for a commit with a prepare from an earlier era of such a shard,
and for one during which it learned of a loss of metadata. A gateway that neither the command nor a poll reaches still passes on the reply, which describes a commit from before the loss.
Only a metadata read after every commit would tell it more, and the reply to the client could be delayed all the same.

**Test.** `AcceptedShardLossTest.reportsAnUnknownOutcomeIfTheReplyToACommitFollowsTheLoss`.

**Cost.** One map lookup for each shard of a commit.

# leads-15: a cut-off gateway reported COMMIT after an accepted loss

Found by independent test, leads-15.

**Symptom.** The reply to a commit was delayed. Meanwhile its shard lost its disk, and an operator accepted that. The client then got `COMMIT` for rows that were gone. This was known as N6.

**Cause.** A gateway knew only the losses that it had been told of.

**Fix.** If a commit has taken more than 1 s, the gateway reads the version of the last accepted loss from the metadata leader. A later one, or no answer, gives 08007. Confirming every commit was rejected: it would add a round trip, and that reply could be delayed too.

A leader of release 0.3.0 lacks that request. So below cluster version 5, the gateway reads the floors of the written shards instead: every loss begins an era of its group.

**Test.** `LateCommitReplyTest`, at both cluster versions.

**Cost.** One more read for a slow commit, which gets 08007 if the metadata group then has no leader for 10 s. Below cluster version 5 it is one read for each written shard, and a fence without a loss during the commit also gives 08007.

# leads-19: accept-data-loss discarded a commit whose rows had survived

Found by an independent tester (a model). A replica stopped between a transaction's prepare and its commit, and the other two were lost later.

**Cause.** The commit log forgot an outcome once a majority had resolved it. No remaining disk then said that the survivor's prepare had committed.

**Fix.** `OutcomeArchive` keeps each outcome until every member of the shard reports it as resolved. After a loss, the gate logs where the surviving log ends,
and the entry that accepts the loss carries the archived outcomes whose prepares all lie before that. Committing every pending transaction that the archive
names would have stored halves of transactions.

The archive holds 65,536 resolved outcomes, divided among the shards. At first it kept the oldest, and so discarded a transaction that was open when the survivor stopped,
and committed after that many others. It now keeps those with the lowest prepare positions, which are the ones that a stopped replica holds, and evicts once a second,
after it has removed what all members have reported.

A survivor without contact with the metadata leader reports nothing, but still follows its shard. So the archive also keeps the latest 32,768 resolved outcomes, divided likewise.

**Still open.** A transaction that is pending at the end of the survivor's log is discarded if that end lies between the two ranges. The survivor has then received thousands of commits without
reporting them, and has missed many more, as when it stops again while it catches up.

No bounded archive avoids that. While a replica is down, each of n transactions commits or aborts. The replica returns, stops after the prepare of any one of them, and the majority is lost.
The metadata group must then know that outcome, so it must have kept n bits, and n has no limit. That would grow in the memory of all members for as long as a node is down, and was rejected.

**Tests.** `AbandonedShardTest.keepsTheCommitsWhosePreparesAreAllOnTheSurvivor`, and `OutcomeArchiveTest`, whose expected failure shows the open case.

**Cost.** One more metadata entry a second while writes go on, and one number per replica in each heartbeat. While a replica is down, the metadata state holds up to 98,304 resolved outcomes.

## Two races in that fix

The test failed once in CI on a loaded machine, with an empty table. Two orders of events give that result; the run left no log that says which it had.

- The metadata leader created the entry that accepts the loss at its next tick, even before the gate had logged where the surviving log ends, and so without
  the archived outcomes. Usually the recovering replica refused it with XX001. If it arrived after the gate, the shard resolved past the commits.
  The leader now appends an empty entry first, and creates the real one after the reply. It cannot wait for the gate's record instead: a shard that
  keeps running through a loss of metadata never sends one.
- A second `AcceptShardLoss`, from a retry or the operator, cancelled the gate's record. It now keeps the record while the first loss is pending.

**Tests.** `keepsTheCommitsIfAnAppendPrecedesTheRecordOfTheSurvivingLog` and `keepsTheCommitsIfTheLossIsAcceptedTwice` force these orders.

**Cost.** One empty entry per shard for each accepted loss.

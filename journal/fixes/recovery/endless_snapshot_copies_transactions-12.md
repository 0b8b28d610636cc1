# transactions-12: a restarted node copied snapshots for as long as a load lasted

Found by an independent tester (a model): 50 snapshots in 90 s under bulk updates.

**Cause.** After a copy, the gate sent one more fetch, only to make the source release its snapshot. If the source had truncated its log meanwhile, the reply
was a new offer, which the gate took.

**Fix.** The release is a request of its own, and the gate stops once it has the position of its poll.

**Test.** `RecoveryTest.passesTheGateAlthoughTheSourceKeepsTruncatingItsLog`. **Cost.** None.

# laggard-2: a restarted replica kept fetching from a stalled peer

Found by independent test, laggard-2. Fixed in 0.4.0.

**Symptom.** A replica restarted with a backlog, and the leader's disk stalled at the read for it. The replica stayed in its recovery gate, so the healthy peer had no majority, and writes gave 57P03 until the disk returned.

**Cause.** The stalled peer still answers polls, and `RecoveryGate.findSource` broke a tie of log positions by the node id, so each attempt selected it again.

**Fix.** Among peers with the same last position, and thus the same log, the gate prefers one that is not stalled.

A stalled peer whose log is ahead may have committed entries, so the gate cannot just choose another source. The poll drops its reply instead, which the protocol must tolerate anyway, and the replica starts as if that node were down: a shard by a fence.
If that does not start it within the grace period, or the floor is only on that peer, the reply counts again, because a disk that stalls on writes can still answer reads.

**Remaining.** A fetch that is under way when the disk stalls first runs into its timeout of 10 s.

**Test.** `RecoveryGateTest.prefersHealthyPeerToStalledPeerWithSameLog` and `StalledDiskTest.restartsAReplicaBesideAStalledPeerWithALongerLog`.

**Cost.** None expected; not measured.

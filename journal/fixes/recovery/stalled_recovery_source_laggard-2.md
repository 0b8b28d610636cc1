# laggard-2: a restarted replica kept fetching from a stalled peer

Found by independent test, laggard-2. Partly fixed.

**Symptom.** A replica restarted with a backlog, and the leader's disk stalled at the read for it. The replica stayed in its recovery gate, so the healthy peer had no majority, and writes gave 57P03 until the disk returned.

**Cause.** The stalled peer still answers polls, and `RecoveryGate.findSource` broke a tie of log positions by the node id, so each attempt selected it again.

**Fix.** Among peers with the same last position, and thus the same log, the gate prefers one that is not stalled.

**Remaining.** A stalled peer whose log is ahead is still selected. Its additional entries may be committed, so the recovery protocol would have to treat it as down. That was not attempted, because it changes when a replica may start.

**Test.** `RecoveryGateTest.prefersHealthyPeerToStalledPeerWithSameLog`; `avoidsStalledPeerWithLongerLog` is expected to fail.

**Cost.** None expected; not measured.

# simulation-1: one lost disk during a member change stopped the metadata group

Open. Found by `RecoverySimulationTest` at e65c3eaa with seed 5069988, in one of 200,000 schedules (100,000 seeds from 5000000, with images and with file copies). It was not tried on real nodes.

**Symptom.** After all faults had ended, the metadata group still reported that a majority had lost their logs, and asked for `admin accept-data-loss`. Only the disk of node 1 had been erased, and node 2 had the whole log.

**Cause.** From the trace: the group was in the joint configuration of `[1, 2, 3]` and `[1, 3, 5]`. That move had been cancelled, and node 5 had deleted its replica and opened it again.
Node 1 was erased just as node 5 started, which then returned to its recovery gate. The nodes 1 and 5 are a majority of the new set.

**Fix.** None was tried. Keeping the replica of a cancelled move until its group has left the joint configuration may be enough, but changes when every replica is deleted.

**Test.** `RecoverySimulationTest.doesNotRecoverFromADiskLossDuringAMemberChange` shows it.

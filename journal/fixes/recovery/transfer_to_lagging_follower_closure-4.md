# closure-4: a leader with a stalled read blocks in the transfer to a lagging follower

Fixed in 0.4.0. Found by independent test, closure-4. Release 0.3.0 passes the tester's script, so this is probably a regression of the fix of [chronicle-2](stalled_log_read_chronicle-2.md).

**Symptom.** The leader's disk stalled during a read for a lagging follower, and the other follower's disk stalled for 4 s. Inserts hung for all 45 s observed, in 3 of 3 runs.

**Cause.** The leader chooses the lagging follower as its successor. The transfer waits for that replicator's lock, which the stalled read holds.

**Fix.** The start and the end of a transfer wait at most 100 ms for the replicator's lock, and the leader then tries its next follower, or again at its next tick.
Choosing only followers that do not lag would not suffice: one can have caught up from a third replica while its replicator is still in the read.

**Test.** `StalledDiskTest.handsOverAGroupAfterATransferToAFollowerWhoseEntriesCannotBeRead`.

# closure-4: a leader with a stalled read blocks in the transfer to a lagging follower

Open. Found by independent test, closure-4. Release 0.3.0 passes the tester's script, so this is probably a regression of the fix of [chronicle-2](stalled_log_read_chronicle-2.md).

**Symptom.** The leader's disk stalled during a read for a lagging follower, and the other follower's disk stalled for 4 s. Inserts hung for all 45 s observed, in 3 of 3 runs.

**Cause.** The leader chooses the lagging follower as its successor. The transfer waits for that replicator's lock, which the stalled read holds.

**Fix.** None was tried. The fix of chronicle-2 stays, because that hang needed only one stalled disk.

**Test.** None: it was found after the last change of the code. `StalledDiskTest` has the set-up for one.

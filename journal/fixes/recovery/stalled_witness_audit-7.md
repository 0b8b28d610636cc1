# audit-7: a node with a stalled disk became the witness of a clean shutdown

Found by an independent tester (a model).

**Symptom.** The disk of one of three nodes stalled, and another node was restarted with SIGTERM. It waited for the stalled node, so the cluster stopped.

**Cause.** The stalled node answered the poll of the shutdown from memory, and so became a witness. It answers the next process only after it has saved
that incarnation, and the start needs every witness.

**Fix.** A follower whose write of the log or vote is overdue reports the phase `STALLED`. It is no witness if the other answers are a quorum.
The witnesses are then those that a silent node would have left, so the proof is unchanged.

**Test.** `StalledDiskTest.restartsCleanlyWhileAPeerHasAStalledDisk`.

**Cost.** One more value in the reply to a poll.

**Limits.** The restarted node rejoins only once the stalled replica counts as down, 30 s after the stall began. That is N30, for which the same test is expected to fail.
A stall shows only once a write of that group is overdue. A node whose disk stalls later, or in an idle group, is still a witness,
and the start [waits for it](clean_restart_waits_audit-6.md) as for a witness that has died.

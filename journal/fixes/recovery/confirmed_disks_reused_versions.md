# `confirm-disks` let the metadata group use terms and versions again

Found by a developer (a model), who added copied directories and `confirm-disks --force` to the recovery simulation.

**Symptom.** After a forced confirmation of restored disks, the next commit got the version of a discarded one. In 25 of 720 simulated timings, the missing member then returned,
took the new log for a continuation of its own, and kept other entries than its peers, without an error. That needs a member whose evidence of the discarded entries was not yet saved; it was not shown on real replicas.

**Cause.** A confirmation continued in the old era. A restored disk has forgotten its votes, so the majority elected a second leader of an earlier term, and Raft compares only terms.

**Fix.** Every confirmation starts a new era of the metadata group, as an abandonment does. A plain one does too, because it accepts an image of a volume ([K3](silent_operator_commands_K3.md)).

**Tests.** `ConfirmedDisksTest`, `RecoverySimulationTest.keepsEveryPromiseAfterTheConfirmationOfACopy`.

**Cost.** Each confirmation skips a billion versions and 10,000 of about 8 million registration numbers. A member that had stopped cleanly and starts afterwards no longer has the proof of that shutdown.

**A wrong guess.** At first, 160 of the timings never recovered. That was the model: it lacked the restart of a running metadata replica after `accept-data-loss`.

# A repair waited for the idle snapshot of its source

**Symptom.** `ReplicaRepairTest.keepsItsLogUntilTheSourceHasAReadableOne` took 29 to 35 s, with a wait of at most 40 s.

**Cause.** An unreadable entry restarts a replica at its next log write. In an idle group, that was the truncation after the idle snapshot,
at least 21 s after the previous snapshot. Until then, a damaged peer could not copy the replica.

**Fix.** An unreadable entry makes that snapshot due at once, if the replica has peers. The unchanged test then took 8 and 13 s.

**Rejected.** A restart without the snapshot drops the log from the unreadable entry on. The state in memory may be the only intact copy of those entries.

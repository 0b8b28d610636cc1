# A merge that was logged after its table's drop restarted the shard without end

Bug leads-4, found by an independent tester (a model).

**Symptom.** The replicas of one shard logged "to replace a corrupt file" every 5 s, also after a restart of all nodes.

**Cause.** The log had a drop, a late prepare that created the table again, and a merge that the leader had planned before the drop.
The job raised XX001 for its absent inputs at every replay.

**Fix.** A job merges those of its inputs that exist, which changes no row. Ignoring the command when it is logged was rejected: it would not take
a segment id, and so shift the ids in logs that already have the entry. Whether an input exists also cannot be decided then, because it may
be the output of a job that has not run yet.

**Test.** `MergeInputTest.ignoresMergeOfDroppedTableThatLatePrepareHasCreatedAgain`.

**Cost.** None.

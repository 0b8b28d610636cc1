# replay-6: a node that returned to its former machine stopped a restored cluster

Found by independent test, replay-6.

**Symptom.** All nodes were restored on new machines, and served. One data node then moved back to its former machine, which had not rebooted. Statements failed with XX001 until `accept-data-loss`.

**Cause.** That machine's mark names a commit that the restore discarded, and no operator had accepted that loss.

**Decision.** The code is unchanged: the report is true, and evidence of a missing commit must stop the cluster. The restore procedure now says to reboot the former machines.
Ignoring a mark once the directory has run elsewhere was rejected, because it would also hide an unintended restore, and so widen [N1](all_nodes_restored_N1.md).

**Test.** None; the tester's script still shows the stop.

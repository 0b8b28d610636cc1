# salvage-1: a disk of a discarded history replaced later rows

Found by independent test, salvage-1. Fixed in 0.4.0, after two attempts had failed.

**Symptom.** All nodes were restored unnoticed ([N1](all_nodes_restored_N1.md)), and took 9 inserts. One node then got back its disk from before the restore, and the operator accepted the reported loss.
On node processes, 6 of the 9 rows disappeared, and `convoy.data_loss` was empty. It needs a restart between the backup and the restore, which gives the discarded shards later terms.

**Cause.** Both histories allocate the same eras. Raft chose the log with the later term for each shard, and truncated the other. With equal terms it appended one log to the other, and that replica served 8 of the 9 rows.

**First attempt** (`d78df84c`, `f2ec38a5` and `783cab31`, reverted). After an accepted loss of metadata, a starting shard replica set its files aside for recovered tables, if its log was ahead of a running quorum or leader, or differed from the leader's.
That kept the rows of both histories. But the discarded metadata log still won by its later term, so the rows of the restored history appeared under the discarded catalog: [outage-1](catalog_of_other_history_outage-1.md).

**Second attempt** (not committed). The metadata replica also set its log aside if it was ahead of a running quorum or leader. The script of outage-1 then passed.
But the shards decide only after the acceptance. When all nodes restarted before it, the discarded shards won, and a table of the restored catalog showed a row of another table, without being marked.
The rule also cannot tell this case from an operator who returns the newest disk to undo an accidental restore, and would discard that catalog.

**Rejected.** A new metadata era at each start from copied directories would order the histories, but it skips 2^40 values of every `bigint` sequence when directories are only moved, and misses images.
A recovered table for every log that is behind would copy whole shards after each ordinary loss.

**Fix.** [The operator chooses one history](../../decisions/recovery/two_histories.md), and the nodes of the other are kept out.

**Test.** `DiscardedDiskTest`.

# salvage-1: a disk of a discarded history replaced later rows

Found by independent test, salvage-1. It is fixed for a disk that joins running replicas, and otherwise open.

**Symptom.** All nodes were restored unnoticed ([N1](all_nodes_restored_N1.md)), and took 9 inserts. One node then got back its disk from before the restore, and the operator accepted the reported loss.
On node processes, 6 of the 9 rows disappeared, and `convoy.data_loss` was empty. It needs a restart between the backup and the restore, which gives the discarded shards later terms.

**Cause.** Both histories allocate the same eras. Raft chose the log with the later term for each shard, and truncated the other. With equal terms it appended one log to the other, and that replica served 8 of the 9 rows.

**Fix.** After an accepted loss of metadata, a starting shard replica sets its files aside, and copies its peers, if one of these holds. None can within one history.

- Its last entry is from a term that a running quorum has not reached.
- It has more entries of a term than that term's leader.
- An entry differs from the leader's at one of the last 8 positions that both logs have. Comparing only the end of the local log missed a leader that had changed its term earlier.

The files get a group id that no map has, so the recovery of replaced shards copies them to recovered tables.

**What stays open.** If the peers restart with the returning node, the later log still wins: they look like older backups, which it must repair. A returning log that is behind is truncated without a recovered table, unless the third rule finds it.
Two logs are still taken for one if those 8 entries are equal, or a snapshot covers them.

**Rejected.** A new metadata era at each start from copied directories would order the histories, but it skips 2^40 values of every `bigint` sequence when directories are only moved, and misses images.
A recovered table for every log that is behind would copy whole shards after each ordinary loss.

**Test.** `RestoredClusterTest.keepsTheRowsOfBothHistoriesWhenADiscardedDiskReturns` and `setsAsideALogWithOtherEntriesInTheSameTerm`, both seen failing without the fix.
`KnownDiskIssueTest.replacesLaterRowsByThoseOfDiscardedDiskAfterRestartOfAllNodes` is expected to fail. The simulation has the first two rules.

**Cost.** In a cluster that has accepted a loss of metadata, a shard replica that starts beside a leader reads up to 8 of its entries, after a binary search if the logs end differently. Not measured.

# What a sync record proves

Corrects [the last sync in shared memory](../../decisions/recovery/sync_record.md). The first four faults were shown on real processes, and the last in a unit test.

**A stale record passed at the second start.** A node ran on another machine and committed there. An older image then started on the first machine, and waited, because a peer had met the unknown process.
But the waiting process added itself to the record. After a restart, the peer's last process was a recorded one, and the cluster served without 32 acknowledged commits.
`RecordedProcesses` now separates the processes that passed the gate from those that only waited, and the check skips the latter.
If they fill the peer's whole list, the replica waits: accepting would let a restart loop cause the same loss.

**A peer that missed a reboot refused a valid record.** Its last process of the node was older than the record, and looked like a later one.
A process that passes the gate now also records the processes that its peers met before it.
Requiring *every* process in a peer's list to be recorded was rejected, because one that only an absent peer has met would block later crashes.

**Two corrupt vote files gave XX001.** A lower term counted as a rollback, and two as a lost majority. `VOTE_LOST` still proves nothing and needs `--force`, but is no loss of entries.

**A single member lost its last commit** if that record and the sync marker were both corrupt. The disk was behind the record, like a restored backup of all members.
An unreadable marker is now rewritten from the record, so that the log counts as damaged at every later start too. With peers this is unnecessary, and unsafe for an image whose log has diverged.

**A partial copy counted as intact.** An intact replica with a corrupt snapshot file discards its data and copies a peer. The record followed the first batch of that copy. It now stays until the copy is complete.

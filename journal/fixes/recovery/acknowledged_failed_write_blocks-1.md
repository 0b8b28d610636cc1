# A follower acknowledged an entry whose write had failed

Bugs blocks-1 (the metadata log) and blocks-2 (the log of a shard), found by an independent tester (a model).

**Symptom.** Node 3 lagged. A log write on node 2 blocked for a second and then failed, and a TCP reset made leader 1 send the entry again meanwhile.
`COMMIT` succeeded with the entry on one disk. After node 1 was killed, the others served without the row.

**Cause.** JRaft 1.4.1 removes from an append the entries that it has in memory. Its disk thread completes the empty rest with success after the earlier
writes have ended, even if a write or a truncation has failed.

**Fix.** `RequestDispatcher` passes on a success for entries only if the last of them is in the synced log, or is applied and so committed.

JRaft's other paths after a failed write, as read in its source:

| Failure | Behavior |
|---|---|
| The last sync or rename of a snapshot copy | Ignored. JRaft opened the previous snapshot and, if no later entry was applied, truncated the log and acknowledged the install. `JoiningSnapshotCopier` now fails the copy. |
| The save of the term in the recovery gate | Our `VoteFile` skipped the save on the next attempt. It now repeats it. |
| The leader's own append | The leader does not count itself. |
| The save of a vote | No vote is granted or requested. |
| An append before a vote | The vote gets no response. |
| The save of a higher term in a running replica | Ignored. The replica now [refuses calls until it has saved the term](unsaved_term.md). |
| An append before a heartbeat or probe | These succeed from memory, but the leader counts neither toward a commit. |
| The save of a snapshot | The log is kept. |

**Tests.** `FailedWriteTest`, `FailedCopyTest` and `VoteFileTest`.

**Cost.** One lookup in memory for each append; not measured.

# Disk errors

Injecting single failed writes and syncs showed that four paths treated a failed `fsync` as something to repeat, and that one
Raft group could block the timers of all. After a write-back error Linux marks the pages clean, so a second `fsync` succeeds
without writing them.

| Fault | Chosen | Rejected |
|---|---|---|
| A segment's sync failed, the next checkpoint synced it again, and the log was truncated | The failure is permanent for that file; the replica restarts and writes it again from the log. The file is also read back after its sync, because an unmapped inode can be evicted with its error. | Ending the process, which stops the node's healthy replicas too |
| JRaft ignores a failed sync of a copied snapshot file | Our own output stream fails the copy | Syncing again after JRaft: its descriptor has already consumed the error. Copying through memory: JRaft's buffer grows by 1 MB at a time. |
| After a failed log write, the records were read from the page cache and trusted | Opening a log writes its last batch again, which also covers a restarted process | Remembering the failure in memory only |
| An unreadable record had term 0, and JRaft then leaked a replicator's lock | Terms stay in memory. Only JRaft's term lookup, found on the stack, gets an entry without content. | Such an entry for every caller: the leader would replicate it. An exception: it leaks the same lock. |
| A timer task waited for a failed log for good | Timer threads only hand tasks to a pool, and stopping a replica interrupts its tasks | Timers per group: four threads for each replica |
| In compiled code, the error for SIGBUS arrives after the copy has returned | The checksum fails first; a native call then collects the pending error | |

The SIGBUS case had a second hazard: an aborted copy leaves the previous chunk in the buffer, with a valid checksum. Its checksum is
now cleared before each copy.

Fixing the timers was thought to be enough for the failed append. On three real processes, eight threads that handled pre-votes were
still waiting afterwards, each holding the old replica. They are interrupted too.

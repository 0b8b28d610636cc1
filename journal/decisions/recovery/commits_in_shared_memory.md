# The last commit in shared memory

Narrows [N1](../../fixes/recovery/all_nodes_restored_N1.md) and [N5](../../fixes/recovery/erased_abandonment_N5.md), after [a copy of all evidence](evidence_in_shared_memory.md) had failed.

**Problem.** The proofs that these losses cannot be noticed assume that every machine has rebooted. But the gate needed the sync records of a majority, so one reboot among three members hid a loss, and a data node's machine showed nothing.

| Option | Result |
|---|---|
| Wait if one record is ahead of all logs, and another member has rebooted | Rejected: an entry that was never committed leaves the same, so a power failure beside a lost disk would need an operator. |
| Wait whenever a copied directory and an empty one are a majority | Rejected: a moved directory is a copy too, and nothing shows a missing commit. |
| Merge a saved commit into the floor on every node | Rejected for metadata members: `confirm-disks --force` could not start them. |
| The sync record names the last applied entry, and a recovering member reports it | Chosen for metadata members. It names only commits, and a leader writes it before its reply. |
| A file with the history mark alone | Chosen for the other nodes. It has the effect of an `evidence` file that was not restored. |

**Metadata members.** The gate reports a loss if all members have answered, a majority of them is not running, and no log has the reported entry. The entry is in no `evidence` file and is not passed on.
It stays in the record until that member passes its gate, so a start on an old disk does not erase it, whereas an accepted loss or `--force` does.

**Other nodes.** The mark is saved ten times a second. It names no removed node, so it cannot fence a restored one (erasure-1). A process merges it before its first write, so an old disk does not lower it (erasure-3).
A node with an empty directory does not read it.

**Release 0.3.0** cannot decode the longer record and reply, and does not update the mark (erasure-2). So the entry is recorded only from cluster version 5, and the mark counts for a directory of format 4 only if it [names that directory's last process](../../fixes/recovery/mark_ignored_for_format_4_replay-2.md).

**Checked.** The simulation models both files. At `da27092b`, 200,000 schedules lost no write, and one had [a known outage](../../fixes/recovery/erased_voter_of_cancelled_move_simulation-3.md).
Its generator still skips an old disk beside a lost one, so those schedules show that the rules raise no false report; `RestoredClusterTest` shows that they find the loss.

**Cost.** Two system calls for each applied metadata entry, and up to ten small files a second in tmpfs. Neither was measured. A file restore needs `accept-data-loss` as soon as one machine has not rebooted.
If a cluster was restored on other machines, and a data node's volume later returns to its former machine, that node's mark stops the cluster until the earlier loss is accepted.

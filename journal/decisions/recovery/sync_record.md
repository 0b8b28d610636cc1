# The last sync in shared memory

Closes K29, audit-6 and audit-7 unless a machine reboots, the detectable part of K1 and K3, and simulation-1.

**Problem.** A crash and a restored volume leave the same bytes on a disk. So a crash beside a member that was down waited for an operator, and
`confirm-disks` then accepted a rolled-back volume too.

| Option | Result |
|---|---|
| Remove a silent member from the voters | Rejected: two voters survive no further loss. |
| Trust four of five | Rejected: two restored volumes lose a commit. |
| A counter in a TPM or an object store | Rejected: a new dependency, and only for clean stops. |
| The last vote and position in tmpfs | Chosen. It ends with a reboot. |

**Details, with the alternatives that were considered and not built.**

- Only the metadata replica has a record. A shard's floor is exact, and a fence replaces the proof.
- The file is named by cluster id, node id and cluster name. By path, it would miss a snapshot that is mounted elsewhere.
- It is written with `write`. A mapping would turn a full tmpfs into SIGBUS, and a kill could tear an update. The cost is two system calls for each sync; it was not measured.
- An append updates it after the sync, and a truncation before. A kill at any moment thus leaves the disk at or ahead of it.
- A stale record is behind the disk, which looks like that kill. A token on the disk tells the two apart. An image brings the old token back, so peers must also have met no unknown process.
- A directory that is no tmpfs is not used: on the data volume, the record would be rolled back too.
- A clean shutdown proves nothing in a later era. That rule was not copied: abandoning a node starts an era that the running group does not enter, and the next crash would wait.

**A rolled-back majority.** With a member missing, it waits, and only `confirm-disks --force` continues. With all present, it gives XX001. If every member is restored,
that is the documented restore of a file backup, and it serves once all data nodes have answered. Requiring `accept-data-loss` there would rebuild all indexes and bring back no commit.
A member reports that it was restored until it has become current. Otherwise the first to start would make the others look like a restored majority.

**simulation-1.** The first guess was that a cancelled move deleted the replica too early. The trace showed another cause: the node asked the leader to confirm its removal, the topology
assigned the replica again, the leader found it running and added it, and only then did the node act on the confirmation. Polls carry the topology both ways, so each side now checks
its topology again after its poll. Learners were not needed.

**Results.** Three processes on four shared cores, with one dead and two writers: after each of 15 kills or stops of one or both others, some again during their start, writes resumed
in 5.1 to 9.1 s, the JVM's start included. Four of five killed processes served after 9.8 s. No acknowledged row was missing.

One of the first 100,000 simulated schedules with records lost a write (seed 5096708). Node 2 was restored on a new machine and then abandoned through node 1, whose disk was erased before
it told anyone. That leaves an old and an empty disk, of which no node knows. The generator excludes such losses, but had replaced "restored" by "abandoned"; it now keeps both.
Node 1's record did name a later entry than any log had. That is no proof of a loss: a leader that crashes with an uncommitted entry, and loses its disk, leaves the same.
The same seeds then passed in both kinds of schedule with records, as they had in the three other kinds: 500,000 schedules. With the comparison of the record disabled,
156 of 200 schedules of restarts beside a dead member fail, and 796 of 2,160 with rolled-back volumes.

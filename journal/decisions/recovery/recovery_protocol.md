# One protocol for recovery and membership

## Problem

The first gate polled every member of the newest configuration that it could find. 1,008 random faults found nothing. Directed ones did:

- After a move while a member was down, one erased disk left two nodes that knew only the old members. They waited for the removed node.
  After `abandon-node`, every node returned 100 of 200 rows, although the move's receiver was running with all of them.
- With the source erased too, the same happened without an operator, and a commit version was used twice.
- A shard whose move was interrupted started without its receiver, and then failed with XX001 for good.
- One dead node plus one restart was an outage without end.

Three earlier cases had each been patched with one more set of nodes to poll. The common cause is that information flowed only from the
polled to the poller, and that the gate asked who might know instead of checking what is known.
[The manual](../../../docs/protocol.md#recovering) has the invariants that replaced this.

## Continuing without a member

Take three members, one silent and one restarted. The third cannot tell whether those two committed without it, and the restarted one was
then restored from a backup. So some evidence must come from outside the group.

| Option | Result |
|---|---|
| Trust a disk that is not empty after a timeout | Not built. It loses writes in the existing test with a restored backup. |
| Drop a dead member from the configuration after seconds, so that two members acknowledge everything | Not built. Safe, but a paused member and a second crash would then stop a group that plain Raft keeps running. |
| Keep a high-water mark in shared memory, which survives a crash of the process | Not built. It does not survive a reboot or a new container. |
| Start a shard once some log has the commit log's position | Not enough. An open transaction can commit a prepare that the shard forgot, and the missing node may lead a term that is used again. |
| **The same behind a fence: a new era of terms, and the commit log refuses older positions** | Chosen for shards. It costs two metadata entries and an election. |
| End all gateway epochs at a fence | Not built. It aborts every transaction in the cluster, up to 64 times in one restart. Comparing eras aborts only the shard's writers. |
| Hear from a majority of five | Not enough. A forgotten vote or acknowledgement can still complete a quorum later. |
| **The same after those members have moved to a later term** | Chosen for the metadata group. Five nodes now form a group of five, so that it applies to them. |
| A token left with peers at a clean shutdown | A backup taken after the shutdown holds the token too, and could use it with a second peer. |
| **Peers remember the node's incarnations, and all that were reachable must confirm the last** | Chosen. It needs no message at shutdown. |

A restart of *all* nodes without one metadata member always rests on a bound on restored disks. We take the shards' bound where members also
store shards, because otherwise one dead data node would block the restart. Dedicated members assume no bound, and wait.

Two erased disks of three look the same whether or not the third was current. The first design continued, which was right only by luck.
That case is now XX001 until an operator accepts the loss.

## Several restored disks

Two of five all-role disks were restored while a third node was down, and the other two had missed the last commit. The cluster served without it.
The gate assumed "at most one restarted member is old" everywhere, although only a restart of the whole cluster needs that.

| State | Differs from a crash? | Now |
|---|---|---|
| Two members restarted while two kept running | Yes | They wait. The bound applies only if all answering members have been in their gates together. |
| All four restarted; a peer had heard from a restored node after its backup | Yes | They wait. Members announce their synced position, and peers save it. |
| A majority restored, all members answer, and a peer has such evidence | Yes | XX001 until the loss is accepted, as for empty disks |
| The backups date from when the other nodes stopped, or from the last 2 s before | No: the four disks are those of a crash at that moment, after which service is required | It serves, and stops when the fifth node returns. |
| An operator abandons a majority, or confirms a restored disk | Yes | Unchanged: the command is the decision. Refusing the confirmation left only `abandon-node`, which risks the same entries. |

Incarnations alone would have been simpler evidence, but they miss a snapshot of a running node's disk, and a log that corruption has shortened.
Closing the last 2 s would put a second fsync on every commit.

## Two needless waits

Two restarted replicas of a shard could fence in turn. The second fence restarted the first replica, which then waited 3 s and fenced again.
Such a restart happens within one process and forgets nothing, so it now counts as a clean shutdown that needs no witness. Sharing one fence
was rejected: a replica cannot tell that another's era was allocated after its own start.

With one of three members dead, the second of the others to stop had no witness. But the proof never needed witnesses to be reachable at the shutdown:
any fixed quorum works, because a later process must poll one of its members. The replica now completes the quorum with the peers that polled it last.
The simulation picks them at random, and 100,000 schedules and all 10,648 orderings of three events passed with both changes.

## Corrupt files

A flipped byte in JRaft's snapshot manifest stopped a replica for good with "Invalid peer str". Position and members already had a checksummed
copy, but the peers were parsed outside the handler for corruption. Three more gaps were of the same kind: the list of files had no checksum, the
manifest was checked only at a start although a leader reads it for every install, and a source sent corrupt files to its peers. Flipping every bit
of a manifest found one more that the first fix accepted, a harmless unknown field.

## Measurements

One shared 32-core machine at a load average of 50 to 70; 8 shards; one client inserts into all shards through a gateway node. Three runs each.

| Fault | First design | Now |
|---|---|---|
| 5 nodes, one dead; another is killed and started. From its start until it is up and a write commits | Not within 166 s | 6.3, 6.6, 6.3 s |
| The same, with all four killed and started | Not within 165 s | 12.4, 12.5, 11.6 s |
| 3 nodes, one dead; another restarts after SIGTERM | Waits for the dead node | 7.3, 4.2, 4.2 s |
| 3 nodes, slowest write after `kill -9` of the metadata leader | Not measured at this load | 0.79, 0.63, 0.52 s |
| The same after SIGSTOP | Not measured at this load | 1.52, 1.43, 1.33 s |
| The same after SIGTERM | 0.30, 0.24, 0.16 s | 0.33, 0.31, 0.09 s |

The hand-over at SIGTERM shows no gain here, because a refused connection on loopback already starts an election at once.

## The simulation

It runs the real `RecoveryProtocol`, `Witness`, `MetadataState` and `RepairPlanner`. JRaft has its own threads and timers, so Raft is a model,
as are the loops around those classes. It has one shard, no snapshots and no delayed messages. A schedule takes about 4 ms of CPU.

It found five faults, none of them a wrong answer. The first two and the last were in the first design too.

| Fault | Rate | Fix |
|---|---|---|
| A move was cancelled after the group had made it, and its receiver led. No node looked for the leader there. | About 20 in 40,000 | A leader outside the placement hands over. |
| A member that had missed a move ignored the receiver's pre-votes, so a running majority had no leader. | 1 in 30,000 | A replica without a leader grants a pre-vote to any more current log. |
| Two disks forgot a prepare, and its transaction committed afterwards. | 1 in 20,000 | A shard is fenced whenever a majority has restarted. |
| An abandonment that only an isolated node had heard never spread. | 1 in 100,000 | That node greets the metadata members until they have logged it. |
| A leader logged its own removal and lost its term before any member had the entry. With one member lost, the others needed its vote, and it did not campaign. | 1 in 100,000 | It campaigns under the joint configuration until the entry is applied. |

A passing run proved less than it seemed. We removed nine rules, one at a time, and ran 10,000 random schedules of the first generator:

| Rule removed | Violations | In 720 timings of a sequence written for the rule |
|---|---|---|
| The floor | 49 | |
| Skipping versions in a new era | 41 | |
| Counting empty disks | 2 | |
| Distrusting restarted members | 1 | |
| Refusing fenced positions | 0 | 5 |
| Restarting a replica that may have diverged | 0 | 7 |
| Checking incarnations | 0 | 131 |
| Raising terms at a barrier | 0 | None written. It needs a delayed message, so the rule rests on argument. |
| Checking marks | 0 | None written. It acts only after losses that the generator excludes; `RecoveryTest` covers it. |

## What went wrong

- A gateway caches each shard's resolved version from its last reply. A fence dropped that entry, and the next write failed with XX001.
  The simulation has no such cache; a test on real replicas found it. The gateway now sends all outcomes again.
- A metadata group of five on five nodes made `remove-node` impossible. The group now shrinks.
- A new node cannot find a cluster if none of its `--peers` runs. An erased member can, because the leader greets silent nodes.
- At 2 TB, a replaced node's first snapshot copy had failed. By reading: the source dropped the snapshot within 100 ms while it counted the
  receiver as unreachable, which it does until its own connection is back. It now waits 30 s. The failure was not reproduced, so this cause is a guess.
- `waitsForTheReceiverOfAnInterruptedMove` failed once at a load average above 100. The test was wrong: it committed rows just after the leader
  had logged "Moving", and assumed that the receiver had them. The receiver counts only from the joint configuration on, so the two nodes that
  the test then erased held the only copies. The floor was entry 5, the receiver's log ended at entry 3, and every replica reported that loss.
  Three tests now fix the state at the crash: rows from before an unfinished move, rows from during a finished one, and a receiver without the rows.

# The history check

## Design

A general linearizability checker searches for an order, which is exponential. Convoy exports the order (`commit_version`,
`snapshot_version`), so the check can be exact and linear if each read shows which writes it saw. Every write therefore leaves a
fixed number of countable rows. The versions are the system's own claim, so the real-time rules are checked separately, from the
clients' clock alone. A write with a lost acknowledgement has no known version; it only has to have one that fits all reads.

The table that `INSERT` and `COPY` write has no primary key, which would turn a write applied twice into an error.

## Does it catch faults?

`PlantedFaultTest` alters recorded histories. Four faults were also planted once in the product, in a scratch copy:

| Change | Faults injected | Violations |
|---|---|---|
| 5% of snapshots reuse the gateway's previous view | 8 | 2: a missed acknowledged write, a snapshot that went back |
| A commit record omits 1% of its shards | 8 | 1,252, of which 1,059 of atomicity |
| 0.2% of received chunks are delivered twice | 8 | 119, of which 108 of exactly-once |
| No recovery gate for a replica with a non-empty log | 3 | 9,286: about 230 committed versions were lost |

The stale view is the weakest signal, because a busy gateway's previous view is only milliseconds old.

## What it found

The first 155 faults, all shorter than 5 s, found nothing. These appeared later, with more kinds of fault and as the code changed:

| Violation | Cause | Fix |
|---|---|---|
| **Committed writes of one shard were lost** (twice); reads and writes then got XX001 | With member B down, the leader A moved the shard from C to D, C deleted its replica, and writes committed on A and D. Then A lost its disk. B's recovery gate needed answers only from its old configuration (A and C), so B led with a stale log. | The gate also waits for the nodes that a member without a log names, and the topology is saved before a replica is deleted. |
| The same loss in three more ways (by review; reproduced by `MovedGroupRecoveryTest`) | Only C's topology named D. That failed if C had been removed from the cluster, had an old disk, or had a corrupt topology file. | The gate also waits for the members in its own topology, and C stores the configuration that replaced it. |
| A replica never caught up (once), and others took up to 44 s | The gate copied a snapshot beyond the leader's next index for that follower. JRaft rejected the appends, and the leader stepped back one entry per round trip. By its source, it stops for good if a rejection arrives during a snapshot install; the logs fit that, but do not prove it. | `AppendTrimmer` accepts such appends, and a rejection during an install counts as a failure. The slowest catch-up of the next 100 faults took 4.5 s. |
| An installed snapshot stayed on disk until a restart (seen in that run's files) | JRaft does not close its reader. | `StateApplier` closes it. |
| A transaction read only part of its own writes (4 times) | Its gateway was silent for 2 to 4 s and lost its lease. The shards dropped its writes, and a later prepare made it pending again. | A read checks a fingerprint of the transaction's writes, and gets 40001. |
| A node never recovered (at least 4 times) | JRaft's snapshot copier throws `ConcurrentModificationException` when staged files are reused, on every retry. | Fixed in our use of the copier. |
| A node with an empty disk hung in a snapshot copy (once) | The source deleted its replica during the copy; not analysed further. | Not seen again since interrupted copies resume. |
| Writes failed for 11 s with one node isolated | Another node had come up with a corrupt segment and noticed only then. | Checksums are scrubbed at start. |
| A read on a healthy node got 08006 | Its 6,000 narrow rows exceeded the 4,096 that were withheld for retries. | 4 MB are withheld. |

Two wrong guesses were the checker's own. A write stall of 18 s was a gap that ran into the next fault, a restart of all nodes.
A paused node that vanished had been sent SIGHUP with its orphaned process group: run long checks under `setsid`.

## The review of the recovery gate

All 9 cases of `MovedGroupRecoveryTest` fail with the gate before 69f6e1e, and 3 failed with that commit. Two moves in a row, five members and
the metadata group were otherwise covered by it. One case remains open, and is stated in the manual: the metadata group has no fresh topology
before it has a leader, so if both the source of its move and a member lose their disks, no running node knows the receiver.

## Rows applied twice?

Five answers at 2 TB had been too high. A review of retries, late duplicates of prepares, snapshot transfer and compaction found no way to apply or
read a row twice, and the history check has never seen one. `load --resume` can send a chunk again while its first `COPY` is still committing;
the primary key rejected that (once, in a test), and the loader now checks again instead of stopping.
A driver killed at 400 writes a second left 31 commits without a logged outcome, which is the size of those differences. With intents logged, 9 nodes
went through a killed driver, two killed nodes, an empty disk and a pause: 5,826 inserts and 172 answers were right.

## Counts

Clusters of 3, 4, 5 and 10 nodes on one busy machine:

| Code | Faults | Reads | Commits | Result |
|---|---|---|---|---|
| Before 69f6e1e | 1,222 | 189,691 | 300,349 | The two losses of the first row, both on 5 nodes; no other violation |
| From 69f6e1e to the fixes above, and after them | About 1,000 | | | The replica that never caught up (seed 5501, 4 nodes, TLS; not run again); no other violation |
| 4c3b9cb: 5 nodes, seeds 7000, 7001, 7010, 7011 and so on to 7111, each run once | 1,008 | 57,970 | 96,165 | No violation |

The last run had 12 checks in parallel, three of them with TLS, at a load average of about 370 on 32 cores. That cut the workload to a third.
In 10 of its 24 clusters, a kill or pause stopped commits for over 3 s, at worst 3.9 s; other faults of one node for up to 4.4 s. Starvation
is the likely cause, but those gaps were not analysed. At load averages up to 150, the worst kill or pause took 2.4 s.

The benchmark at 2,000 queries a minute ran twice through a pause and a kill of the metadata leader and of another node, without an error.
The first time, at a load average of 110 to 155, dashboard p99 was 1,422, 403, 4,062 and 1,779 ms. The second time, at 55 to 75, it was 1,001, 206, 1,257 and 187 ms.

Power loss was checked at 60be93b, on 66 virtual machines.

## The review of the recovery protocol and of indexes

The check passed 66 faults, but comparing it with the manual showed what it could not see:

| Gap | Change |
|---|---|
| An index lived for 3 s and had no time column, and only its rows were compared. A row on the wrong shard would pass. | Two permanent indexes, time columns, and a grouping query with indexes on and off |
| A build that failed while its client was disconnected went unnoticed, and so would a write that a build fails with 40001. | Both are violations |
| A node that did not come up while another was down was only printed. | A violation after 30 s, unless a wait is documented |
| Every node had all roles, and no column changed. | `--metadata-nodes`; a third of the indexes come with a column of their own |

The first query for the comparison was a correlated one. On these small tables the optimizer chose an index for 2 of 12 shapes of it, and
for 4 of 12 of the grouping query. It chose no partial index, so only their rows were checked under faults. The cause was the
predicate: an index `WHERE abs(x) % 2 = 0` is not chosen, and one `WHERE x % 2 = 0` is. The check now draws both, and counts the answers from partial indexes.

None of the four faults was a violation of the check as it was:

| Fault | Found by | Fix |
|---|---|---|
| After an upgrade from 0.1.0, a replica that had once moved away and back never recovered. The record in its `successors` file had been renamed, which changes the tag. The fixture of `StoredFormatTest` has one node, and so no move. | Adding and removing a node before the upgrade | Both names are read. `StoredLayoutTest` lists every stored layout; a comparison with 0.1.0 showed no other break. |
| **Wrong answers** after `accept-data-loss`: `count(*)` of a replicated table gave 0 or 7, depending on the shard, and `UPDATE` changed no row. | Erasing a node with `--replicas 1` | The table is rewritten from an undamaged copy, and gives 57P03 until then. |
| 9 index builds in 108 faults ended with 72000, and their indexes were dropped. One had read a closed replica; the others read below the horizon, most likely after a lost lease. | Counting the warnings in the logs of passing runs | The build resumes, and a closed replica gives 57P03. |
| After SIGTERM just after a peer fell silent, the restarted node waited for that peer. | SIGSTOP directly before SIGTERM | Witnesses must answer a poll. |

These directed scenarios ran once each on real processes, and gave all acknowledged rows or an explicit error:

- Eight builds on 1.5 million rows beside `UPDATE`, `DELETE`, `INSERT` and `MERGE`, with a paused leader or worker, a killed client node, an erased or
  unwritable disk. The two builds meant for a restart of all nodes and for SIGTERM had finished first.
- Two, three and all of five nodes restored from an old copy, with and without a dead node.
- A fence under an open transaction with a savepoint; then two of three replicas abandoned, a restart, two additions and an erased survivor.
- A backup resumed after `DROP TABLE`, `TRUNCATE`, column changes, a crash of all nodes and an erased disk.
- A 300 MB volume with 60 MB, 25 MB and nothing free.
- An upgrade with a dead data node, and then two disks from before the upgrade.
- Directories of 0.1.0 and 4b7d926 after moves and `kill -9`: 129 and 143 checked benchmark answers, none wrong. A backup of 0.1.0 with 16 tables restored
  byte for byte, except that zero bytes became U+FFFD.

One wait remained [until later](../recovery/recovery_protocol.md#two-needless-waits). With one of three metadata members dead, stopping the other two one after the other leaves the last without a witness, so
it needs `confirm-disks`. Stopping both at once worked.

## 1,046 faults with overlaps and indexes

Every seed ran once. Up to ten checks shared 15 cores, about a third of a core per node.

| Code | Clusters | Faults | Reads | Commits | Violations |
|---|---|---|---|---|---|
| Builds during the review, not pinned to cores | 15 | 214 | 14,575 | 21,212 | 0 |
| 63bab5c; seeds 9010 to 9091 | 25 | 1,046 | 49,358 | 68,522 | 8 |
| 00890a0e and f6278b53, without JRaft's buffer pools; seeds 9210 and 9211 | 2 | 63 | 2,946 | 3,939 | 0 |
| 3f19b01c; seed 9310 | 1 | 21 | 1,041 | 2,040 | 0 |

The long run had 199 overlapping faults, 7,989 index comparisons and 927 answers from indexes. No write was lost, and no answer was wrong.
A fault costs about 70 core-seconds with default nodes, so only seeds 9010 and 9011 had them. The others ran without warm-up and with the first
compiler tier (about 45 core-seconds), and the last eight also with a class data archive.

| Violations | Seed | Cause |
|---|---|---|
| 1: after SIGTERM with one of three nodes isolated, the restarted node waited until that node returned | 9011 | **A fault of the product.** The third node had resumed from a pause about half a second earlier and still seemed unreachable, so the shutdown had no witness. A directed scenario reproduced the wait. 3f19b01c polls until the witnesses are a quorum. |
| 2: no service for 30 s after a crash while another node was absent | 9040 | The process took 19.7 and 20.9 s to listen, and its shards 11 and 20 s more to get lasting leaders. In the second case, starved leaders stepped down, and two replicas passed their gate and a fence twice, which cost 9 s. That repetition was [fixed later](../recovery/recovery_protocol.md#two-needless-waits). |
| 4: `CREATE INDEX` on a healthy node exceeded 20 s | 9011 | Likely starvation: a build runs in the background, and each time another node was starting or catching up. Not proven. |
| 1: a read exceeded 20 s on a node that had started listening 4 s earlier | 9061 | Likely starvation: the first such read takes 1.5 core-seconds, against 0.2 later, and that node's replicas took 9 to 12 s to become current. Not proven. |

The longest time without a commit after a kill was 4.2 s in the median cluster and 8.6 s at worst; in the unpinned runs, 1.4 and 2.2 s. Fitting the run into so few cores
was a mistake: it tests safety under extreme delays, but cannot confirm the time limits. That needs about 5 cores per cluster.

## One machine per cluster

On 28b3cbde, seeds 10209 to 10258 ran on 50 machines with 4 cores each, without warm-up. When the run was stopped, 51 clusters had ended, with
705 faults, no lost write and no wrong answer. 22 of them violated recovery:

- In 21, a restarted node logged "Address already in use". Those machines' ephemeral ports, 16384 to 32767, overlap the ports that the check assigns.
- **With seed 10252 and five nodes, node 5 did not recover from `CORRUPT_DISK`.** Its metadata log, the metadata snapshot's `__raft_snapshot_meta`
  and one shard's log were corrupted together. The metadata replica then failed to start with "Invalid peer str", so the damaged snapshot file
  apparently went undetected. It was [fixed later](../recovery/recovery_protocol.md#corrupt-files).

With the ports reserved, the same 50 seeds ran 10 faults each without a violation. That does not show that the corruption case is gone.

## Judging the time until writes resume

On 7b8e7721, 24 clusters ran one fault of each kind, two clusters per 8-core machine: 504 faults, 56,571 commits, 41,140 reads, and 742 answers
from indexes, 389 of them partial. No write was lost, and no answer was wrong.

The longest time without a multi-shard commit around a kill was 1.0 s in the median cluster and at most 1.8 s in 23. **With seed 20396, five nodes
and TLS, it was 3,181 ms, which violates the 3 s.** The cause is unknown. Both shards that the node led had new leaders within 0.7 s, and no lock of
the node was broken early, so no writer seems to have waited for one. Its restart took 9.5 s to listen, which suggests a starved machine. The check did not
record when in the fault's 18 s the gap lay. It now prints that, with the writes that were pending. In 14 local kills without TLS, the longest gap was 875 ms.

## 1,050 faults without a violation

On 1ee9d308, seeds 20396 to 20445 ran once each, with 21 faults and alone on a machine with 8 cores. There was no violation in 207,364 commits, 133,540 reads, 11,283 index
comparisons and 2,006 answers from indexes, 1,098 of them partial. The longest time without a commit after a kill was 543 ms in the median cluster, and 880 ms at worst.
Seed 20396 is among them, but with twice the CPU of its failed run, so its pass does not prove the cause of that gap.

## The extended suite

The 1,050 faults above found none of the bugs that independent testers (models) then found in 1ab9eb4e. The clients sent only simple queries, no table was rewritten, and a node id never had two processes.
The additions have their own tables, write ids and kinds of fault, so `--suite basic` still gives each old seed its schedule and workload.

Against 1ab9eb4e, six extended faults on three nodes (seed 31100) found three of those bugs:

| Violations | Bug |
|---|---|
| 19,893 reads of a prepared insert that was stored twice | [history-2](../../fixes/clients/error_after_commit_history-2.md) |
| 4 transactions that missed their own rows | [transactions-6](../../fixes/transactions/own_writes_after_rewrite_transactions-6.md) |
| 2 processes that were never fenced, and 258 errors without an affected node | [leads-1](../../fixes/cluster/two_processes_one_node_id_leads-1.md) |

On a loaded machine, a duplicate may replace a process that misses a ping for 2 s. `ExtendedHistoryTest` [does not judge that](../../fixes/testing/discarded_availability_N63.md).

The first long run hung in the check itself, as it stopped its cluster. A node had exited minutes earlier, a thread of another process had its id by then, and `Process.onExit` waited for that thread.

With seed 9061 on three starved nodes, an index lacked all 24,000 rows of its table. That was the check's fault too. Since [history-9](../../fixes/transactions/create_index_outcome_history-9.md), `CREATE INDEX` succeeds with a warning
if the metadata group fails during the build, and the check took that for a ready index. The logs show that the copy began after the comparisons. The warning now counts as the error that it replaced: it violates
availability on an unaffected node, and the build must still finish.

# Raft storage and the recovery gate

## Problem

SOFAJRaft assumes that a disk never forgets. With one restored replica and one lagging replica it
elects a leader and drops acknowledged writes. Its default log is one RocksDB instance per group, and a
9-node cluster with 64 shards has 22 groups per node.

## The gate

| Option | Result |
|---|---|
| Start JRaft, and filter its votes and appends by floors from a poll of all members | Not built. Safe, but a stale replica votes before it has the log, and the filter needs hooks in both RPC directions. |
| Copy the newest peer's directory | Not built. It copies gigabytes at every restart. |
| **Poll all members and fetch the missing log before JRaft starts** | Chosen. JRaft then sees an ordinary, current disk, and needs no hook. |

One path serves a restart, an empty disk, a corrupt file, a failed write and a new member: every failure
closes the replica and runs the gate again. Adopting a peer's log is equivalent to having received those
appends earlier, because the term is raised first and the old leader never gets an acknowledgement.

We kept the rule that every member must answer, also in groups of five. A majority can miss the one
candidate that holds a forgotten vote. [A later design](recovery_protocol.md) replaced that rule, which both lost data and blocked.

## The log

The gate has to read and write the log without JRaft, and a bulk load sends every segment through it.
We wrote append-only files instead of configuring RocksDB, and did not measure RocksDB. Each byte is
written once, and the RocksDB, Bolt, Hessian and JNA jars are gone. JRaft's CRC-64 is off, because it is
recomputed for the term lookup of every heartbeat; each record has a CRC-32C instead.

| 1,000 synced appends of 1 KB, two runs (ext4, virtual disk) | Latency | CPU |
|---|---|---|
| Extending the file | 0.42, 0.50 ms | 0.10 ms |
| Overwriting zeros, `fdatasync` | 0.28, 0.29 ms | 0.08 ms |

A first run on a busier machine showed no difference (0.92 and 0.97 ms). Files are now padded by 64 KiB.

## What went wrong

- **A membership change hung.** JRaft notices that a new member has caught up only when it acknowledges an
  entry. Ours arrives complete from the gate, so an idle group waited for ever. The leader now logs no-ops
  during a change.
- **A copy whose source died** retried each remaining file for 3 s, then deleted what it had. Found by
  reading a log line of a passing test. It now stops at the first failure and resumes.
- **Resuming looped on a `ConcurrentModificationException`** inside JRaft when the staged files included
  one that the source had dropped. The history check found it.
- **Latent corruption cost a majority.** A segment was damaged while its node was down, the node reported
  `up`, another node failed, and only then was the block read. Small replicas are now checked at start,
  and large ones by a slow scrub.
- **Snapshots every 30 s** cost 75 ms of hard links at 2,000 segments. They now follow log bytes and the
  bytes that compaction has freed. The 2 TB load then left 15,700 files per replica, five times our estimate,
  so both limits now grow with the replica. At that count the first scrub was quadratic too: it parsed the manifest per file.
- **Repair ignored disk space.** With one 4.6 GB replica per 8 GiB volume, it filled a healthy node of
  the 2 TB cluster a minute after a failure. Reporting free space was not enough: the move was kept after its
  source had returned, and the balancer added a swap that could never fit. Nodes now report a capacity in replicas,
  and such moves are cancelled.
- **A copy ran at 7 MB/s** on one-core machines that were also compiling. One cause is that JRaft rewrites and syncs
  its manifest of 15,700 files after each file (35% of the time in GC); it is now written every 2 s. We did not measure the gain.

# decoder-1: a subscription with a partitioned table lagged on a very busy source

Found by independent test, decoder-1. A regression of the fix of [N12](partition_attached_and_detached_N12.md).

**Symptom.** The source had a published table with 100 partitions, 8,000 commits a second, 6,000 rows in `pg_locks` and one open write transaction, but no DDL. The lag rose to 21 s and 13 s in two runs, with the state `streaming` and no `last_error`. Before that fix it was 0.3 s. With 2,000 locks it reached 6 s, and without the open transaction 3.4 s. The rows were right afterwards.

**Cause.** `CommitPoint.tryBeginSnapshot` needed two equal snapshots around a scan of `pg_locks`, so no transaction of the source could end during that scan. After 100 attempts, the subscriber discarded its batch and exported a snapshot, which waited for the open write transaction.

**Fix.** The scan only tells which running transactions have no DDL. After five unequal pairs, the attempts omit it, and so need only a few microseconds without a commit. Every transaction that is invisible to the snapshot then counts as one with DDL: if the stream has it below the point, the point is discarded, and the next one is read. After 20 discarded points, the subscriber advances to an exported snapshot, as before.

**Rejected.** Committing without a commit point brings back N12. A scan before or after the two snapshots misses a DDL transaction that ends in between.

**Test.** `SourceTransactionTest.followsPartitionsIfEachLockScanOverlapsCommit`, which failed first, and `SourceSnapshotTest`.

**Cost.** The tester's load ran for 15 s on three cores, once for each row:

| Source | Commits a second | Highest lag |
|---|---|---|
| `synchronous_commit = off`, before the fix | 8,000 | 4.3 s, with five timeouts of a snapshot |
| The same after the fix | 8,000 | 0.5 s |
| `synchronous_commit = on` | 4,400 | 0.8 s |
| With a synchronous standby on the same machine | 2,500 | 1.2 s |

A commit is flushed but invisible while it waits for a standby, so a slower standby discards more points. That was not measured.

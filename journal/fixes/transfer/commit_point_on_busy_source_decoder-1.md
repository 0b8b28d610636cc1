# decoder-1: a subscription with a partitioned table lags on a very busy source

Open. Found by independent test, decoder-1. A regression of the fix of [N12](partition_attached_and_detached_N12.md).

**Symptom.** The source had a published table with 100 partitions, 8,000 commits a second, 6,000 rows in `pg_locks` and one open write transaction, but no DDL. The lag rose to 21 s and 13 s in two runs, with the state `streaming` and no `last_error`. Before that fix it was 0.3 s. With 2,000 locks it reached 6 s, and without the open transaction 3.4 s. The rows were right afterwards.

**Cause.** `CommitPoint.tryBeginSnapshot` needs two equal snapshots around a scan of `pg_locks`, so no transaction of the source may end during that scan. After 100 attempts, the subscriber discards its batch and exports a snapshot, which waits for the open write transaction.

**Options.** These were only reasoned about; none was implemented.

- Committing without a commit point brings back N12.
- A scan before or after the two snapshots misses a DDL transaction whose commit record is below the LSN, and which is invisible to the snapshot but holds no lock at the time of the scan.
- A point could be invalid whenever a streamed transaction below it is invisible to its snapshot. That needs no scan, but group commit may invalidate most points, and a standby's snapshot omits its running transactions.

**Test.** None: the lag depends on the commit rate and the duration of the scan, so no cheap test shows it deterministically.

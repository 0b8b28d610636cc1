# A commit verifies its writes

## Problem

A commit named only a log position on each shard. A missing prepare ([history-1](../../fixes/transactions/retried_write_lost_history-1.md)) or an extra one
([leads-1](../../fixes/transactions/rolled_back_rows_in_index_leads-1.md)) was committed silently.

## Options

| Option | Assessment |
|---|---|
| Compare the gateway's fingerprints with each shard, and nothing else | Finds neither bug. The gateway computes them from the same sends and rollbacks that were wrong. |
| Log a sealing command on each shard | The same gap, a new format, and one more round of replication for every commit. |
| Return the shard's fingerprint in each reply | The same gap, and a new format. Parallel writes to one shard make the last reply ambiguous. |
| Compare the row counts of the statements with those of the accepted prepares | Finds both bugs, and needs no message. It does not notice a shard that ignores a rollback. |
| Read the fingerprint of each shard on which a write failed or was rolled back | Covers that case, with a request that release 0.3.0 serves. |

## Decision

The last two, in `CommitVerifier`.

1. A statement counts its rows for each table and index as it buffers them, and a savepoint restores those counts. Independently, `AcceptedWrites` counts the rows of each prepare that a shard has accepted,
   until a rollback on that shard. If the totals differ, the commit fails with XX000.
2. A shard that has acknowledged every write and has had no rollback holds exactly those writes, unless it was fenced or the lease ended; the commit checks both. Every other shard of the commit is read
   with the gateway's fingerprint, and a difference fails the commit with 40001.

The counts do not prove that an index row has the values of its table row. Reshardings and restores of segments have no rollbacks, and are not verified.

## Cost

About 150 bytes on the gateway for each statement and shard. After a conflict or a rollback to a savepoint, the commit takes one metadata read and one parallel read of the affected shards. No format changes.

The live load was run with `bench freight run --change-form batch --change-rate 30000 --change-connections 18 --warm-up 8 --duration 12`, on three nodes with 8 shards and a million shipments,
on one otherwise idle machine with 32 cores. The second build has this check, no retained prepares, the [order of batches](batch_order.md), and the other fixes of that time.

| Build | Changed rows a second, median and range of 3 runs | Retries |
|---|---|---|
| 0.3.0 | 14,436 (11,401 to 14,893) | 8 to 12 |
| With the fixes | 15,061 (12,151 to 15,182) | 13 to 19 |

The ranges overlap, so these short runs show no loss of throughput. They ended before their answers were checked. Separate runs of the forms `values` and `batch`, with 200,000 shipments, had no wrong answer and no wrong checksum.
Batches that alternate tables under contention were not measured.

Three checked runs of the [usual live load](../../../docs/performance.md#the-cost-of-the-fixes-in-031) at 552f3020, which has this check, used 15.9, 14.6 and 13.1 cores, against 16.3, 14.7 and 12.6 for 0.3.0.
Their lag p99 was 7,061, 3,186 and 2,709 ms, against 7,526, 3,203 and 1,669 ms. The first run of each build shared its host, and six transactions of 0.3.0 failed in it.

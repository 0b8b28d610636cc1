# Resharding copies the differences between row versions

## Problem

The shard count was fixed at the founding. With 64 shards of three replicas, a 193rd node held nothing. Founding with many shards cost too much: 640 nearly empty
replicas took 4,280 threads, and made an insert nine times slower. A change must converge beside 20,000 changed rows a second, with no commit gap above 3 s.

## Options

Only the third was built. The first two were judged from the code, so they have no measurements.

| | Split by hard links | Writers write both maps | Copy version differences (chosen) |
|---|---|---|---|
| Counts | Multiples only; merging is a second mechanism | Any | Any |
| Extra disk | None until compaction; replicas still move afterwards | One copy | One copy |
| Indexes | Rebuilt, since spread keys do not follow the hash | Routed twice | Derived from the table |
| Read path | A range filter in every scan, summary, key check and cached aggregate | Unchanged | A lower bound on row versions |
| Write path | Open prepares go to both children | Twice the prepares throughout; savepoints, pipelined prepares, deferred index writes, partial retries and range deletes each need a second map | Unchanged |
| A new group without a leader | Stops its range | Stops all writers | Delays only the copy |
| A delete that overtakes its row's copy | None | Needs a cleanup phase | None: passes are ordered |
| At the switch | Prepares stop while the parents are sealed | No wait | Commits wait for one round |

The shards already store the version of every row and delete mark above the horizon, so they are their own change log. The switch is one comparison in the commit log, of each
table's version with its copied version. Delaying commits is therefore only a means of progress, and needs no log entry, lease or recovery.

The price is the wait at the switch, and 40001 for transactions that are open then. Double writes could avoid both.

## Measurements

Three nodes and the driver shared three cores of a busy machine. Each line is one run, on 2.7 million shipments with invoices and two indexes.

| Load | Shards | Duration | Longest commit gap | Checksums |
|---|---|---|---|---|
| Live load, 1,500 changes and 10 portal queries a second | 12, no change | | 1.9 s (cold) | Equal |
| The same; portal p99 0.32 s, slowest of 8 dashboard queries 1.7 s | 12 to 64 | 17 s | 2.1 s | Equal |
| 20,000 updated rows a second, 5,000 a statement, in a further indexed table of 2 million rows | 12 to 64 | 25 s, 20 s | 1.6 s, 0.8 s | Sums equal |
| The same | 64 to 12 | 34 s | 1.1 s | Sums equal |
| Live load at 4,000 changes, of which the cores managed 1,264 | 12 to 64 | 72 s | 9.8 s; 2.3 s for single rows | Not checked |

The last round took 0.1 to 0.7 s.

## What failed

- **Waiting for a moment without index builds.** The four index clients of the history check prevented the switch for over 90 s. A new build now waits before its planning while the switch is near,
  and the switch gives it a new start version. Restarting running builds was rejected: a late step could mark an empty index ready. The same two reshardings, with their faults, then took 12 and 30 s.
- **A back-off of the whole planned delay.** An attempt that an index build ended at once still blocked the next for seconds. It now counts only the time for which commits waited.
- **Assuming that a transaction's groups are in its snapshot's map.** After a rolled-back statement it still lists old ones. The overloaded live run found that as an internal error.

## Not solved

One large table is one pass, which holds back the horizon. Each delete mark then takes 12 bytes until the pass ends. A version for each range of days would bound that.

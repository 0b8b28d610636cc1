# Where a subscription with partitions commits

## Problem

A table that is attached and dropped between two reads of the catalog leaves no trace there or in the stream. A commit at an LSN between both changes lacks its rows.

## Decision

A subscription commits only at an LSN at which it has read the catalog, if one of its tables is partitioned, has had a child, or prints the names of objects.

One message reads a snapshot, the flushed LSN, the transactions that hold DDL locks, and a second snapshot. If both snapshots are equal, no transaction has ended in between, and the catalog is read in the second.
The point is discarded if the stream has one of those transactions below it. After five unequal pairs, the locks are omitted, and every transaction that the snapshot lacks counts instead.
After 100 unequal pairs or 20 discarded points, the subscriber advances to an exported snapshot instead.

The first `INHERIT` sets `relhassubclass`, which counts as a difference, so other tables need no commit points.

## Alternatives

The first was built; the others were judged by reading.

| Option | Why not |
|---|---|
| The count of deletions from `pg_inherits` | The source publishes it seconds later, or never. |
| Lock the parent while the LSN and the catalog are read | It delays the source's DDL, and waits for a migration, which may wait for this subscriber as its standby. |
| Commit the transactions that a snapshot sees | They are not always a prefix of the stream. |
| An exported snapshot for each commit | It waits for every running transaction. |

## Limits

A backlog is one commit, which a failure restarts.

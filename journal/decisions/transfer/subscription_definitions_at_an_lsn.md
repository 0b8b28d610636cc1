# The source's definitions at a subscription's LSN

## Problem

The stream has no DDL, and the catalog does not tell at which LSN a change has committed. The tracker guessed, and so showed states that the source never had.

## Decision

- **Equal reads prove a definition.** It has versions that a reverted change alters too, so it held all the time between two equal reads.
- **After a difference, nothing commits** until the stream has passed the source's insert LSN at that read, and the next read is equal. The changes in between are applied in place only if every possible order gives the same rows. Otherwise the table is copied.
- **A copy takes all definitions from its snapshot.** After 20 differences without a commit, the subscriber takes such a snapshot without copying a table, so continuous DDL cannot stop it.
  That snapshot has a timeout, since the DDL may end first. It doubles until the position has advanced.
- **The published tables come from the catalog's tables.** `pg_publication_tables` ignores the snapshot, and locks each table on PostgreSQL 18. The price is that Convoy repeats PostgreSQL's rules of membership, which a new major version may extend.
- **The new versions are stored from cluster version 5 on.** Without them, each start of a subscriber counts as a difference. So an upgrade copies nothing.

## Alternatives

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Copy after every difference | Adding a column would copy a large table. |
| Commit only at the LSNs of catalog reads | It needs no versions, but every backlog would be one commit, which each failure restarts. Only [tables with partitions](subscription_commit_points.md) need it. |
| Read the full definitions before each commit | That takes 0.4 s with 3,650 partitions. |
| An event trigger on the source | It needs a superuser there, and existing subscriptions lack it. |

## Limits

- A transaction with only DDL is not in the stream. While it waits for a standby, Convoy can pass its LSN without it, as the source's own readers do. An LSN from `pg_logical_emit_message` after its return is always later.
- N13 is not changed. After an asynchronous commit, `pg_current_wal_lsn()` can be below that commit, and equal to an LSN that was applied before the transaction began. `WAIT` cannot tell the two apart.
  It could only ignore its argument and wait for the end of the source's log, which would fail while the source is down.

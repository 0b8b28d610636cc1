# Gaps in a subscription's stream

## Problem

Comparing rows with a real source showed silent differences in two kinds of cases. This closes subtest-1, -4, -6 and -7.

- A table left the publication and returned between two reads of the catalog: by `DETACH` and `ATTACH`, `SET SCHEMA`, or `SET UNLOGGED`.
- The source was restored from a disk snapshot, which has the slot and the system identifier, and its log passed the applied LSN before Convoy reconnected.

## Decision

- **Each catalog row that makes a table published has its version in `PublishedTable`**: `pg_inherits` along the whole path, and the schema's `pg_depend` row. Any change copies the table.
- **`SET UNLOGGED` shows as a new TOAST table.** `TRUNCATE` and `VACUUM FULL` keep it. Without a TOAST table, each new file copies.
- **A partition that no catalog read saw** shows in the stream, as a Relation message that no followed table explains.
- **The position names the last commit by LSN and time.** If the slot's confirmed LSN is behind the position, `SourceHistoryCheck` replays the difference, and requires that commit and no later one.
  A copy's snapshot has no commit to compare, so all tables are copied again if the source has forgotten its confirmation.
- **Two equal catalog reads can hide DDL that was reverted.** `ColumnChanges` therefore also compares `relnatts`, which reveals a column that was added and dropped, and the
  `xmin` of every enum label and composite field inside a column's type. The stream's fields must have the catalog's order. `pg_enum` does not show whether a new label was renamed,
  so only a single new label of a local enum is followed without a copy.

## Alternatives

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Accept a new file if a Truncate message explains it | `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED` has that message. |
| Confirm one commit late, and always replay it | An idle publication would retain the source's log without limit. |
| Write a marker into the source's log | A standby cannot. |
| Copy from a restored source without asking | Convoy may have the only copy of the lost commits. |

A table that is attached and dropped between two reads of the catalog needs [commit points](subscription_commit_points.md).

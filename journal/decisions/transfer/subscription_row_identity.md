# The identity of a subscribed row

## Problem

A replica identity is unique within one heap, at one time, and with its generated columns. The local table merges partitions, lacks those columns, and receives changes of earlier times.

## Decision

No identity is assumed to be unique. The old key of a change is a projection of the changed row, so if exactly one stored or pending row has it, that is the row. If several have it, the table is copied again.
Equal whole rows are interchangeable, and need no check.

## Alternatives

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Refuse a table whose identity the catalog does not prove unique | Partitions with keys of their own and one sequence work, and subscriptions have them. The catalog also misses a key that was briefly dropped. |
| Fail at an ambiguous change | A copy gives the right rows, and keeps the other tables current. |
| Store each row's partition | It changes existing tables, and a change through the root does not name its partition. |

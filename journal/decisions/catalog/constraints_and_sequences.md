# Column types, checks, sequences and unique keys

## Problem

Migrations and dumps use `ALTER COLUMN TYPE`, `CHECK`, `serial` and `UNIQUE`. All four raised `0A000`, and the import left them out.

## Decision

**A widening keeps the stored values,** and appends an unused stored column. A replica adopts a definition only when its columns grow, so this makes
compaction use the wide type as soon as a wide value exists. It also lets the damage detector see a widening that a lost log has forgotten.

**Checks are tested in `RowWriter`,** which every form of write passes, and are looked up for each statement. No prepared write can miss one.

**Sequence counters are metadata state outside the catalog.** A call runs on the coordinator, which has the session. Blocks start with one value,
and double while they last under 100 ms. `setval` commits a nonce to the catalog, which makes every node discard its block.
A default names its sequence in one exact spelling, which a rename replaces.

**A unique index is a partial index whose storage has a primary key.** Its predicate excludes NULLs, so shards need no new rule.
A statement that assigns one of its columns deletes all old rows before it inserts. Adding one rewrites the table, as adding a primary key does.

Single runs of `INSERT ... SELECT` of 1 million rows, on three nodes that share three cores:

| Table | Time |
|---|---|
| Primary key only | 287 ms |
| With a check | 431 ms |
| With a `bigserial` key | 909 ms |
| With a unique column | 516 ms |

## Alternatives

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| A check as a projection of the write's plan | `COPY` has no plan, and write sets and local plans would each need it. |
| `nextval` on every worker | `currval` would miss the values of other nodes, and all written rows pass the gateway anyway. |
| Blocks of a fixed size | Three inserts through three nodes would get 1, 1,001 and 2,001. |
| Skip values of an `integer` sequence after a loss | No count that fits is known to exceed the lost allocations. It stops until `setval`. |
| Several keys in one shard, if they contain the shard key | It is a second mechanism and a new payload format, for the rarer case. |
| Build a unique index in the background | The constraint would commit before it is known to hold. |

## What failed

- A `Sort` below the projection with `nextval` was removed by the optimizer, so `INSERT ... ORDER BY` numbered rows in another order.
- `currval` in a join condition ran on a worker. It is now a scalar subquery there.
- Forced replanning repeated calls of `nextval`. Such plans are no longer replanned.
- Removing duplicates key by key is wrong for `DO NOTHING` with two keys: of (1, a), (2, a) and (2, b), it loses the last. `WrittenKeys` decides in order.
- The new key word `INHERIT` broke `CREATE ROLE ... INHERIT`, and so restores. `TransferTest` found it.

The counter of a sequence whose creation was rolled back after a call stays in the metadata state, at about 40 bytes.

# Writes by key run as local plans

## Problem

Every write was a query: it paid for an optimizer run, a plan that held its constants, admission and exchanges. The [profile of write sets](write_sets.md) had 16% in encoding plans,
12% in optimizing and 7% in parsing. The budget from the socket to the written rows is 25 µs a row, and 150 µs for a single-row statement.

## Options

| Option | Outcome |
|---|---|
| Cache optimized plans with a parameter batch | Not built. Literal `VALUES` would miss the cache, and each run still needs a coordinator. |
| Fetch plans for the whole write | They remain the fallback. Rewrites and estimates walk all 6,500 constants of 500 rows. |
| A special executor for each form | Not built. Constraints would have to be added to each. |
| **Interpret the bound plan** | One binder, and one translation of plan nodes for all forms |

The bound plan of a keyed write is a chain: one source, projections, filters, and joins by primary key. `LocalPlanner` compiles it without any search.
The binder's `Window` and `TopNPerKey` only handle repeated keys. A local plan checks that the key hashes are distinct, and else *declines*: the optimizer's plan runs instead.
It also declines after any error of an expression, because an unoptimized plan may evaluate a select list on a row that PostgreSQL would have filtered first.
Declining is safe because all rows are computed before the first write.

There is no new message. Keys without a local replica go into a query, which a fetch plan serves with the usual failover.

**Prepared writes** bind their parameters as columns, under an evaluation context without a clock. Anything that reads the clock or the session while it is bound is thereby detected, and not kept.
Casts of parameters and calls such as `now()` are evaluated once per execution. The first version keyed them by catalog version, which omits the readiness of indexes; they now compare the catalog's contents by identity.

**Batches do not use the prepared plan.** pgjdbc declares another type for a NULL timestamp, and psycopg for a small integer, so one batch has many signatures. Write sets convert each value to its column's type instead.
A repeated key now defers its statement to a later round of the set, and `StatementValues` also merges `ON CONFLICT` actions.

**Literal lists.** `LiteralListScanner` makes one token of a long list. It is a token of the grammar, so that a misplaced list is a syntax error and cannot be dropped silently.
Its differential test needs the rule that `-1::int` casts before it negates. A cast of a literal no longer compiles a kernel.

**Unchanged columns** are not derived by the binder, since a full-row upsert assigns all of them. The gateway compares the old and new index columns of each row.

## Measurements

All are indicative. One node with 12 shards and the pgjdbc client shared four cores of a machine with a load average of 70 to 100. The table had 300,000 rows of 13 columns, and no index.
Each cell is the range of three to five interleaved runs, after 37 s of warm-up. It gives µs per row on virtual threads, which includes the lookup in the replica and the sending of prepares.

| Build | `batch` | `values` | `merge` | Single-row `UPDATE` | One connection's batch, rows a second |
|---|---|---|---|---|---|
| Before | 142 to 178 | 102 to 138 | 78 to 106 | 2,250 to 4,660 | 3,900 to 5,200 |
| Local plans and literal lists | 66 to 80 | 29 to 34 | 70 to 88 | 1,020 to 1,330 | 7,200 to 9,100 |
| Prepared writes, the parse cache, cheaper messages, resident tables | 46 to 63 | 21 to 29 | 25 to 37 | 490 to 1,250 | 8,200 to 12,100 |
| `e835d40c`, also with pipelined prepares | 44 to 69 | 20 to 31 | 21 to 31 | 530 to 1,340 | 8,200 to 12,700 |

The changes within a row were not measured apart, and later rows include other work on storage. Two further "before" runs used the second build by mistake, and are counted there.
After 100 s of warm-up, a single row took 404 µs, or 679 µs on all threads, and one connection reached 13,500 to 15,200 rows a second.
**The goals of 150 µs and 20,000 rows a second are not shown.** Of the single row's session time, the lookup takes 27%, the prepare 20%, the snapshot 12% and the socket write 11%.

A row of `VALUES` has about 150 bytes and 13 values, so its roofline for parsing and conversion is about 1 µs. The first profile after the change had parsing at 6% of a session's CPU for a 500-row upsert, binding at 33%, and the lookup at 33%.

Array parameters were at first input columns of `unnest`, whose operator measures each output row: 15,000 elements took 2.7 s. As constants they take 0.4 s.

The driver reads `convoy.last_query` after each commit, which took a fifth of a session's CPU in five-row transactions. Plain columns of a system table are now read without the optimizer.

## Next

- Convert literals and parameters straight into vectors. Each is still boxed as a constant first.
- Composite keys are searched by column, so columns with few values return a large superset: 500 keys of 50 x 6,000 values took 120 ms.
- `EXPLAIN` and the query log do not show a local plan.

## Tests

`LocalWriteTest`, `LiteralListTest`, `RandomKeyedChangeTest`, `RandomPipelineTest`. The first draft of `LocalWriteTest` failed on statements with two errors: after five executions
PostgreSQL's generic plan no longer folds a failing cast, and raises the other one. The test now forces custom plans there.

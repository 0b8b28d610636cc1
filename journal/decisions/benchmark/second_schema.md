# The live load on a second schema

All tuning used the freight schema. Issue 33 asks whether its results hold elsewhere. `bench/charging` was designed from the manual alone, before reading any engine code.

## Design

The driver uses psycopg and not the freight classes, so that the client library differs too. Each change depends only on its own row, so PostgreSQL can replay a run in commit order
and answer each sampled query at its snapshot. That needs no model of the queries. Its price is the replay, at about 12,000 rows a second.

## Results

Three nodes of one core and 3 GB, 12 shards, 45 days of 20,000 sessions or shipments, build `0f95d4e4`. Single runs of 20 s, in this order, on cores that other work shared.
The CPU time includes the JIT compiler and about 0.1 idle cores. Equal loads differed by up to three times as the compiler finished, so only larger differences mean anything.
These are not the target's rates or size.

| Load | Charging: node CPU; p99 ms | Freight: node CPU; p99 ms |
|---|---|---|
| 100 portal queries a second | 7.8 ms; 26 | 7.4 ms; 47 |
| The same under the row policy | 11.0 ms; 51 | |
| 2,000 rows a second, `batch`, first run* | 1,030 µs; 588 | 1,453 µs; 1,196 |
| 2,000 rows, `unnest`* and `values` | 369 µs; 257 | 703 µs; 338 |
| 2,000 rows, `unnest`, all kinds | 870 µs; 1,330 | |
| 30 five-row transactions* | 31 ms; 78 | 31 ms; 58 |
| 2,000 rows as `batch`*, 50 portal queries, 1 dashboard query | 1.32 cores; lag 461, portal 59 | 0.95 cores; lag 457, portal 86 |
| 10 dashboard queries a second | 26 ms; 39 | 43 ms; 131 |
| The same beside 2,000 rows as `batch`* | 1.09 cores; 95 | 0.99 cores; 190 |
| 250 rows, `batch`, all kinds | **7,647 µs; 6,586** | |

\* Without the kind `payment`, the upsert on a unique key, which is 5% of the rows.

No answer, row count or checksum differed from PostgreSQL's. That includes 1,858 answers in three runs on 1,000 sessions a day with `--shared-fraction 0.5`.
After a column was changed in PostgreSQL alone, the check reported differences in the answers.

## Cliffs, worst first

Batches of 25 statements on `payments` (810,000 rows), on one connection, rolled back:

| Statement | Node CPU for each row |
|---|---|
| `INSERT` | 0.7 ms |
| `ON CONFLICT (reference) DO UPDATE`; `DO NOTHING` | 141 ms; 108 ms |
| The former as one statement over `unnest` | 7.4 ms |
| `UPDATE ... WHERE reference = $1` | 16 ms |
| `ON CONFLICT` on the primary key | 3.5 to 7.3 ms |
| `UPDATE` by primary key of a column that the unique index includes; without that `INCLUDE` | 6.7 ms; 1.1 ms |

1. **An upsert on a unique key repartitions the whole table.** `KeyMatch` knows only primary keys, so it gets no local plan. `EXPLAIN` shows a `HashJoin LEFT` of one row with
   `Exchange hash [reference]` over a scan of all rows, without a runtime filter. The full mix as `batch` therefore saturated four cores at 470 rows a second.
2. **An update by a unique key scans the table,** for the same reason. The index has the row's id, but not its shard key.
3. **A unique key makes batches run statement by statement,** which multiplies the first cliff. `InsertSetBinder.addKeys` refuses every upsert on such a table.
   `WriteBinder.listKeyOrdinals` counts the `INCLUDE` columns as keys, so an update of one is refused too.
4. **A query by a unique key scans the table unless the index includes its columns.** `portal_receipt` took 11.6 ms and 6 round trips with a plain `UNIQUE`, and 1.0 ms with a fetch plan after `INCLUDE`
   (on a less busy machine). The schema has that clause, as the manual says, which exposes updates to the third cliff.
5. **The largest customer's anti join is planned as a scan of all payments.** Its thousands of uuids exceed a fetch plan's limit. `portal_unpaid_sessions` takes 23 core-ms in operators, against 1.7 for a small customer.
6. **The row policy adds 3 ms a query.** Plans are still reused, and the operators take about the same time, so the likely cause is the four further statements of the manual's transaction. It was not profiled.

Two guesses were wrong. psycopg changes an integer parameter's type with its value, but a batch costs the same with uniform types. And uuid keys, 40 columns and `jsonb` show no cliff:
on one connection, a row takes 231 µs as `heartbeat`, 334 as `progress` and 524 as the wide upsert. The profile of the mixed load is flat: sessions 18%, compaction 12%, the compiler 12%, apply 8%.

## Next

None of this was built, because speed work was suspended for open wrong answers.

- Store the primary key in each unique index. A local plan can then chain two `LookupJoin` steps, and a fetch plan two fetches. That addresses 1, 2 and 4.
- Let a write set tell its statements apart by the conflict key, if no statement changes a key column. That addresses 3.

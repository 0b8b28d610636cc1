# Large updates beside small ones

**Problem.** An `UPDATE` of 1.4 million rows failed with 40001 beside ten single-row updates a second. A conflict repeats the whole statement, and every attempt
lasts long enough to meet another one.

| Option | Assessment |
|---|---|
| Repeat only the conflicting rows, as PostgreSQL does | The plan would have to be evaluated for single rows, and the statement would read two snapshots |
| Row locks on the shards that outlive an attempt | A lock names a row version, so a row that changes faster than one scan is never locked |
| A table lock | Stops writers of unrelated rows for the whole statement |
| **An advisory reservation of shard keys** | No change to storage or to the commit rules; a lost reservation only costs another attempt |

Only the last was built. After a conflict the statement runs its query once more without writing, and sets one bit for each shard key.

**Result.** With an index on the table, an update of a day's 5 million rows committed in 5.9 s beside 25 single-row updates a second on the same day. None of those
1,238 failed, and the slowest was delayed by 5.0 s (one node with four cores, one run).

A transaction that has already written to the table does not wait, since it could deadlock. A steady stream of those can still make the statement fail.

# Statements of the documents that contradicted each other

An independent tester (a model) listed 20 pairs. Where the code broke the stronger statement, the code was changed.

| Id | Subject | Outcome |
|---|---|---|
| Z1 | Errors after which a write may be stored | Only 08007 and a lost connection. The history check accepted 57P01 and all of class 08, and no longer does. |
| Z2 | The length of a lock wait | See `guarantees.md`, Isolation: `lock_timeout` now limits it. |
| Z3 | `round_trip_bound` | It is the sum over the plans of a query that was planned again. |
| Z4 | Evaluation per outer row | The promise is about round trips. A volatile subquery must run for each row. |
| Z5 | `0A000` for what is not implemented | Skipped indexes and ignored settings are documented, and dumps and drivers rely on them. They change no answer. The README names them. |
| Z6 | Equality with PostgreSQL | The README links the listed differences. |
| Z7 | Errors on unaffected nodes | The statement describes the history check, whose workload avoids large results and overload. |
| Z8 | XX001 | It also means a block without an intact copy. |
| Z9 | Atomicity | It ends where an operator accepts a loss. |
| Z10 | Restarts beside a dead node | They serve by themselves only where that is [provably safe](../recovery/restored_disks_K1.md). |
| Z11 | Stalled nodes | The second applies with the exceptions in `scheduling.md`. |
| Z12 | `ADD COLUMN` | Only its usual forms leave the rows alone. |
| Z13 | Cancellation of numerics | See K36. |
| Z14 | Rows above 32 MiB in backups | See operator-14. |
| Z15 | Other roles' statements over HTTP | They were filtered; `SecurityTest` now shows it. |
| Z16 | Replicas per query | One per shard, or all for a frequent key. |
| Z17 | A majority | Writes need it; reads need one current replica. |
| Z18 | The query log's size | The lower of 16 MiB and 1% of the heap. |
| Z19 | From arrival to snapshot | Parsing comes first, and may wait for a core. |
| Z20 | The version number | 0.2.0. |

# volatile-2: subqueries and sequence calls run in another order than in PostgreSQL

Partly open. Found by the developer around binding-2, and confirmed against PostgreSQL 15.

**Symptom.** The sequence `s` starts at 30, and `t` has the ids 1 to 4.

| Statement | PostgreSQL | Convoy before the fix | State |
|---|---|---|---|
| `SELECT nextval('s'), (SELECT nextval('s'))` | 30, 31 | 31, 30 | Fixed for one row |
| `SELECT setval('s', 70), (SELECT last_value FROM s)` | 70, 70 | 70, 30 | Fixed for one row |
| `SELECT (SELECT id FROM t), setval('s', 5)` | 21000, no call | 21000, one call | Fixed for one row |
| `SELECT (SELECT nextval('s')) FROM t WHERE id = 9`, or in an untaken branch of `CASE` | No call | One call | Fixed for at most one row |
| `INSERT INTO u SELECT $1 RETURNING h($1)`, for a column of a domain | Overload for the domain | For its base type | Fixed |
| `INSERT INTO u SELECT $1 WHERE false`, with an invalid value | 23514 | No error | Open if `$1` occurs once |
| `SELECT (SELECT nextval('s') + 0 * id) FROM t` | In the order of the scan | Any order | Open |
| `SELECT nextval('s'), coalesce(nextval('s'), (SELECT max(id) FROM t))` | 30, 31 | 31, 30 | Open: the guard of the subquery is computed first; no fix was tried |
| `SELECT * FROM (SELECT nextval('s') FROM t ORDER BY id) q LIMIT 1` | One call | Four calls | Open |
| `SELECT setval(n, 70), (SELECT setval(m, 80) FROM b) FROM a`, where `n` and `m` are both `'s'` | Ends at 80 | Ends at 70 | Open |

The fixes hold only for the simple forms of [ordering-2](unread_subquery_before_setval_ordering-2.md).
Since the rows of an `INSERT` with subqueries in `VALUES` are sorted (evaluation-4), all of them make their calls before the first default, which differs if both use one sequence.

**Cause.** An uncorrelated subquery is an independent input of a join, so it ran first, and whether or not a row read it.
The select list of an `INSERT` did not pass its parameters to the inference of domains.

**Fix.** If a plan has at most one row, `PlanBuilder` computes the earlier calls below the subquery, and adds a filter that reads its result below the later ones.
`GuardedSequenceCalls` makes the subquery's calls depend on the count of the rows that reach it, as it did for `setval`. A nested subquery counts them itself, and so still runs once.

**What failed.** Ordering the subquery of `IN` after its left operand, and any subquery under `ORDER BY`, contradicts PostgreSQL, which evaluates those first. They keep their plans.

**Open.** For several rows, PostgreSQL runs a subquery in the middle of the first row, and stops at a limit row by row. Batches cannot do either without a [second executor](../../decisions/catalog/positions_of_setval.md).
Guarding the subquery of a condition would turn a lookup into a scan. Checking a parameter that occurs once would change the Bind of every prepared write to a domain column, and was not tried.

**Test.** `subquery_sequence_order.slt` and `assigned_parameters.slt` failed without the fix. `known-issues/volatile-2_*.slt` has one file for each open case.

**Cost.** A statement of one row with `nextval` in an uncorrelated subquery of its select list or `SET` reads that row twice, or stores it. Not measured.

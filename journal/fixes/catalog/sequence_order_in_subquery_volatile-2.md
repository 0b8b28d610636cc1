# volatile-2: subqueries and sequence calls run in another order than in PostgreSQL

Open. Found by the developer around binding-2, and confirmed against PostgreSQL 15.

**Symptom.** The sequence `s` starts at 30, `t` has the ids 1 to 4, and the body of `g(i)` is `SELECT nextval('s') FROM t WHERE id = i`.

| Statement | PostgreSQL | Convoy |
|---|---|---|
| `SELECT nextval('s'), (SELECT nextval('s'))` | 30, 31 | 31, 30 |
| `SELECT (SELECT nextval('s') + 0 * id) FROM t ORDER BY id DESC` | Ascending values | Any order |
| `SELECT (SELECT nextval('s')) FROM t WHERE id = 9`, or in an untaken branch of `CASE` | No call | One call |
| `SELECT * FROM (SELECT g(id) FROM t ORDER BY id) q LIMIT 1` | One call | Four calls |
| `SELECT setval('s', 70), (SELECT last_value FROM s)` | 70, 70 | 70, 30 |
| `SELECT setval(n, 70), (SELECT setval(m, 80) FROM b) FROM a`, where `n` and `m` are both `'s'` | Ends at 80 | Ends at 70 |
| `SELECT (SELECT id FROM t), setval('s', 5)` | 21000, no call | 21000, one call |

A difference with another cause was found with them. In `INSERT INTO u SELECT $1`, PostgreSQL gives `$1` the domain of the column, and Convoy its base type.
The client is told the base type, as it is for `VALUES ($1)`. `RETURNING h($1)` calls the overload for the base type, and an invalid value raises no 23514 if no row is inserted.
An inserted value is checked.

**Cause.** A subquery is an input of the operator that reads it, so it runs first, and for its bindings in any order. `SetvalPositions` refuses only the
statements in which that affects a `setval`. It ignores reads of `last_value`, and assumes that two computed names differ. The causes of the calls under `LIMIT` and of the parameter's type were not examined.

**Tried.** Nothing yet.

**Test.** `known-issues/volatile-2_sequence_order_in_subquery.slt` shows the first row of the table. The other cases have no test.

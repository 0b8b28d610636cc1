# Which order of sequence calls is promised

## The problem

Three known issues described 14 statements whose sequence calls ran in another order than in PostgreSQL. Each earlier fix had ordered one more form, and the next test had found another.
The statements were of two kinds. In most, only the assignment of `nextval` values to calls differed, which PostgreSQL's manual leaves undefined. In the others, a row stored an outdated `currval`, or the sequence ended at the wrong `setval`.

## Options

| Option | Result |
|---|---|
| Order the remaining forms one by one | It had not converged in 55 fixes. Several rows need [a second executor](positions_of_setval.md). |
| Refuse every statement with two calls of a sequence at different levels | It would refuse `INSERT ... VALUES (nextval(...)) RETURNING (SELECT currval(...))`, which is right today. |
| **Apply the rule of `setval` to every pair but two `nextval`** | The check already knew which calls have a fixed order. It only needed another definition of a conflict, and to run without a `setval`. |

Two `nextval` calls now promise distinct values and nothing else. The manual lists that as a difference.

## How it was checked

`SequenceCallPairTest` puts six pairs of calls, in both orders, directly and in a subquery, into 21 kinds of statement: 1,008 statements, each compared with PostgreSQL 15 unless it raises `0A000`.

**A wrong guess:** the wider conflict alone was expected to end all differences. The test then showed two more causes.

| Cause | Fix |
|---|---|
| In `SELECT nextval(s), coalesce(lastval(), (SELECT ...))`, the first operand is the subquery's guard, and was computed below the earlier items. The plan has a fixed order, but the wrong one, so no check of the plan can see it. | The earlier calls are computed before such a guard, as they were before a subquery. |
| Two `setval` calls with computed names were assumed to set different sequences. | Scripts set many sequences in one statement with `pg_get_serial_sequence`, so a refusal by the binder would break them. The session refuses the second call if it does name the same sequence. |

An independent test then found three more wrong answers, all where a column's default makes the other call, which the 1,008 statements had only beside two explicit calls.
The binder had decided on the order before it bound the defaults. A scalar subquery in `VALUES` now follows the default. One in `IN`, with a `WITH` query, or that reads `last_value` in the source of `INSERT ... SELECT` is refused.

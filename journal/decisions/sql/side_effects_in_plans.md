# One rule for functions with a side effect

Closes swaps-4.

**Problem.** Six classes of the binder counted calls, to refuse some of them. An unread function in `FROM` and a call below an aggregate under `EXISTS` were still dropped.

**Design.** `SideEffects` walks the bound plan once. Every operator above a call must read its whole input exactly once; otherwise the statement raises 0A000.
So does a plan with fewer or more calls than were bound, which covers `pg_typeof(f())` and the items of `EXISTS`. A filter that is always true keeps unread results.
A new function joins the rule through `Expressions.isSideEffectCall`.

**Check.** 82 statements ended real sessions on Convoy and on PostgreSQL 15. They showed that the optimizer replaces an aggregate whose results are unread by one row, so those
results are kept too. 8 still end other sessions. One is `nullif(NULL, f())`, which PostgreSQL folds.

**Conditions.** In the other 7 the call is one of several conjuncts, whose order SQL leaves open. PostgreSQL ended all sessions for `WHERE k = 1 AND pg_terminate_backend(id)`.
Convoy calls it for the rows that the other conjuncts accept. Refusing that form was rejected, because it is in use and every returned row has its call.

**Cost.** `(SELECT f())`, `EXISTS` with fixed arguments, a joined subquery with a call, and the source of `INSERT ... ON CONFLICT` raise 0A000. Sequences will need the last one.

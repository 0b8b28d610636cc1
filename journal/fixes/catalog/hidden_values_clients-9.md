# Plans and errors showed values that a role could not select

Ids: clients-9, clients-14. Found by an independent tester (a model).

**How it showed.** `EXPLAIN` of a view printed a frequent value of a column that the view hides. A role with only `UPDATE` got a stored key in error 23505.

**Cause.** The optimizer puts values from statistics and indexes into plans as ordinary constants, and a shard formats the duplicate key. Neither knows the role.

**Fix.** `PrivilegeChecker` marks the statement's trace if it reads through a view, or writes, a table that its role may not select from. `EXPLAIN` and the
statement's page then print `?` for every constant, and the session removes the key from 23505 before it is sent or logged. Which constants came from statistics is not
known after the rewrites, so all are hidden. Masking the printed text was rejected: column aliases are printed without quotes, so a role could shift the quoting.

**The same mistake in other errors.** Of 204 queries on 12 views that exclude rows, 27 failed with an excluded value in the message: the optimizer had moved a
cast below the view's join. `ErrorRedaction` now keeps only the SQLSTATE of such a statement's planning and execution errors, except for operational ones,
which `convoy_require` can no longer raise. Whether a condition fails still depends on excluded rows, as in PostgreSQL. Closing that needs a barrier
for failing conditions in every rewrite, which was not built; a barrier for all conditions would lose the indexes and shard pruning below views.
[Views with `security_barrier`](../../decisions/catalog/row_policies_and_column_privileges.md) prevent it.

**Tests.** `HiddenValueTest`.

**Cost.** Such a plan also lacks the statement's own constants, for a superuser who opens its page too. Row estimates stay visible, as in PostgreSQL.
An error that a run of pipelined inserts raises later can still have the key, which consists of the role's own values and column defaults.

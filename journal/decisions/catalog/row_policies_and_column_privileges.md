# Row policies, custom settings and column privileges

Closes clients-9.

## Problem

In a trial by a model, a portal could not restrict a pooled connection to one customer.

## Decision

**The binder adds policies.** A scan gets a filter, and a written row gets a column that raises. Indexes, summaries, the plan cache and the result cache see an ordinary plan.
Three paths skip the binder, and each asks `PolicySelector`: reused fetch plans have the selected policies in their key, while remote plans, and prepared writes with write sets, are not used.

**Settings are parameters of a reused plan.** `SessionInputs` replaces each largest expression of settings and `current_user` by a placeholder.

**A barrier is a `Limit` of all rows.** A condition that cannot fail needs none: it enters the scan, and failing conjuncts stay above. The classes that guard failing expressions are unchanged.
Any change that lets a failing conjunct raise inside a scan must keep the `code::int` cases of `row_policies.slt` passing.

**Row security is one `TableConstraint`.** It so has the locks, conflicts and storage of `ALTER TABLE`. A policy with a subquery stores qualified text, and `CatalogEditor` refuses each change that would alter its meaning.

**`SET ROLE` is a setting,** so it follows transactions. Each statement checks the membership again.

## Measurements

Medians of 2,000 executions from psycopg, alternating with a `BYPASSRLS` role that has the same conditions in its text. Three nodes on five shared cores, 200,000 rows, 5,000 customers.

| Query | Under the policy | With explicit conditions |
|---|---|---|
| Totals of a customer, by index | 2.52 ms | 2.52 ms |
| The same with `EXISTS` on a second protected table | 2.09 ms | 2.09 ms |

The second took 4.47 ms against 2.35 ms at first: a parameter that was both a key and another comparison counted as no key, so the plan was not reused.

## Alternatives

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| A barrier on every protected scan | Join keys would not reach the scan, so portal queries would lose their fetch plans. |
| The role in the key of a reused plan | Roles with equal policies would share no plan, and a membership could change under the key. |
| Subqueries bound by id, as in views | The printer restores old names by aliases, which a policy's own table cannot have. |
| `set_config` as a function of the executor | It can run on another thread or node, and more than once. |

## Verified

`session_settings.slt`, `row_policies.slt`, `policy_subqueries.slt` and `column_grants.slt` are recorded from PostgreSQL 15. `RowSecurityTest` covers reused plans, batches, `COPY`, open sessions, backup and import; its expectations are not recorded.

## Remaining

- The `0A000` cases and the two differences in [the manual](../../../docs/row-security.md), `ALTER VIEW ... SET`, `security_invoker`, `SET SESSION AUTHORIZATION` and `information_schema.column_privileges`.
- A role that depends on column privileges gets no reused plan. Its `INSERT` without a column list needs all columns.
- The error for a restrictive policy does not name it. `pg_policy` shows a condition as it was written, and `pg_depend` has no rows for policies.
- The history check has no policy workload, and the portal queries of the freight benchmark are not measured under policies.

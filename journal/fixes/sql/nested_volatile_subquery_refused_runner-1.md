# runner-1: a function that picks a random row was refused for a single call

Found by independent test, runner-1. A regression of the fix of [binding-3](subquery_of_function_runs_once_binding-3.md).

**Symptom.** `SELECT pick()`, and a view of it, raised 0A000 if the body had a volatile call in a nested uncorrelated subquery. Release 0.3.0 answered.

**Cause.** The refusal protects callers of several rows, which would share one value, but it applied to every caller.

**Fix.** A `SELECT` without `FROM`, outer columns, grouping or set-returning calls binds the body as it is, and so do `VALUES`, the first item of `FROM` and the check of a definition.

**Open.** Other callers still get 0A000, even those of one row, such as an `UPDATE` by key. Answering them needs the nested subquery moved to the caller's level, which was not tried.

**Test.** `sequence_calls_of_one_row.slt`, which failed at `CREATE FUNCTION` before the fix was complete, and `subquery_sequence_order.slt` for `VALUES` and `FROM`. `runner-1_nested_volatile_subquery.slt` shows the open part.

**Cost.** None measured.

# The schema of a column reference was ignored

Found by an independent tester (a model).

**Symptom.** Another tester reported it as plain-3. The first noted that `other.t.id` is accepted. Following that up showed that `public.t.id` in a subquery denoted an inner alias, `WITH`
query or temporary table called `t`. A `DELETE` with such a correlation removed every row.

**Cause.** Only the last two parts of the name were resolved.

**Fix.** A reference with a schema denotes the innermost table or view of that schema without an alias. If there is none, it is resolved as before,
because stored views may contain it.

**Test.** `qualified_columns.slt`; six of its eight queries failed before.

**Cost.** A stored view with such a reference now has PostgreSQL's meaning.

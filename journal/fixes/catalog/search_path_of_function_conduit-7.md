# conduit-7: a function's body resolved names in other schemas than in PostgreSQL

Found by independent test, conduit-7.

| Symptom | Cause | Fix |
|---|---|---|
| `SET search_path = "$user", public` read the table in `public` | Only the session's path expanded `$user` | Each call expands it |
| `current_schema`, `current_setting('search_path')`, and computed `regclass` and sequence names ignored `SET` | They read the session | The body gets a `SqlFunctionProvider` with the function's path |
| A body after `RETURN` was bound with its `SET` path, and passed its own path to the quoted bodies that it calls | A function had one path for both purposes | From cluster version 5 on, `Binding` has the path of the names, and the body only that of `SET` |

A stored body of 0.3.0 keeps its one path, also after a restore: nothing shows whether it was written as `SET`.
Unlike PostgreSQL, a new body after `RETURN` searches the `SET` path after the session's, so a definition that 0.3.0 accepted still binds.

**Test.** `StoredTextTest.searchesTheSchemaOfTheCallerForUser` and `appliesTheSearchPathOfAFunctionDuringItsCall`. The latter failed without the fix.

**Cost.** A statement that calls a function with `$user` is planned for its own session. Not measured.

**Open.** A schema of the `SET` path on which the caller lacks `USAGE` raises 42501 if it has the relation, where PostgreSQL skips it (`known-issues/conduit-7_path_without_usage.slt`).
Skipping it would make the bound plan depend on the role's privileges, which the keys of shared plans omit.

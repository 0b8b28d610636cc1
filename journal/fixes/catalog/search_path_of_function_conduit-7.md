# conduit-7: a function's body resolved names in other schemas than in PostgreSQL

Found by independent test, conduit-7. One of four cases is fixed.

**Symptom.** `SET search_path = "$user", public` read the table in `public` instead of the role's own.

**Cause.** Only the session's path expanded `$user`.

**Fix.** A quoted body expands it at each call.

**Test.** `StoredTextTest.searchesTheSchemaOfTheCallerForUser`.

**Cost.** A statement that calls such a function is planned for its own session. Not measured.

**Open.** No fix was tried for these. `known-issues/conduit-7_search_path_of_function.slt` shows the first.

- `current_schema`, computed `regclass` values and computed sequence names in a body use the session's path.
- A body after `RETURN` is bound with its `SET` path, and passes its path on to the quoted bodies that it calls. A function does not record whether its path is from `SET` or from the session, and backups print both as `SET`.

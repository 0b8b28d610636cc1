# policy-4: `REASSIGN OWNED` skipped temporary tables

Found by independent test, policy-4.

**Symptom.** The new owner got 42501. `DROP OWNED` left the tables and their grants too.

**Cause.** Both statements listed the members of the user's schemas, and a temporary schema is no catalog object.

**Fix.** `REASSIGN OWNED` covers the temporary relations of all sessions. `DROP OWNED` covers those of its own session, because the rows of another's may be in that session's memory.

**Test.** `SessionPrivilegeTest.reassignsAndDropsOwnedTemporaryTables`.

**Cost.** One pass over the catalog for each of these statements. Not measured.

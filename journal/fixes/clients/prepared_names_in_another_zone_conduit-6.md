# conduit-6: a prepared statement kept the functions of another search path

Found by independent test, conduit-6.

**Symptom.** After one execution in another time zone, `SELECT get_customer($1)` called that moment's tenant's function for good, whatever the search path was.

**Cause.** To keep its time literals, the statement is rewritten like a stored definition, which also qualifies its functions and types. That text was never discarded.

**Fix.** A change of the search path defines the statement again, in the current time zone, as PostgreSQL does. A change of the role discards the rewritten text.

**Test.** `StatementOutcomeTest.resolvesTheNamesOfAPreparedStatementAgainInAnotherZone`.

**Cost.** Two string comparisons for each execution. Not measured.

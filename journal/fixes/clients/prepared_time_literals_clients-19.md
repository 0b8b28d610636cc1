# clients-19: the time literals of a prepared statement follow `SET TIME ZONE`

Found by an independent tester (a model).

**Symptom.** `PREPARE`, `SET TIME ZONE` and `EXECUTE` gave another instant than PostgreSQL.

**Cause.** A prepared statement is bound anew at each execution.

**Fix.** When it first runs in another zone, its literals are made absolute in the zone of its definition, with the code that does this for views.

**Test.** `StatementOutcomeTest.keepsTheTimeLiteralsOfAPreparedStatement`.

**Cost.** One more parse and bind, once, and only after the zone has changed.

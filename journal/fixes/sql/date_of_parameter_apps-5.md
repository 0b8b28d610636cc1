# apps-5: date($1) selected another day

Found by an independent tester (a model).

**Symptom.** With `2026-03-05 00:30+02` in a UTC session, `date($1)` was 5 March instead of 4 March.

**Cause.** The binder treated the call as a cast. PostgreSQL does so only for a literal, and gives an untyped parameter the type `timestamptz`.

**Fix.** So does the binder.

**Test.** `date_of_parameter.slt`.

**Cost.** A driver that takes its parameter types from the server now sends an instant, as it does to PostgreSQL.

# drivers-5: a read-only transaction can become writable

Found by an independent tester (a model).

**Symptom.** `SET TRANSACTION READ WRITE` succeeded after a query or a savepoint.

**Cause.** Only the isolation level was guarded.

**Fix.** It raises 25001.

**Test.** `StatementOutcomeTest.keepsAUsedTransactionReadOnly`.

**Cost.** None.

# clients-15: a late timeout fails the next statement

Found by an independent tester (a model).

**Symptom.** A timeout just after a write had succeeded failed the `COMMIT` or `SAVEPOINT` with 57014.

**Cause.** The canceller failed the transaction's writes after the statement's last check.

**Fix.** `Canceller.finishWrites` detaches the transaction and checks for a cancellation in one step.

**Test.** `CancellerTest.failsEitherTheStatementOrNoneOfItsTransaction` covers the new method. The race itself is shown only by the tester's
reproduction, which passes now.

**Cost.** None.

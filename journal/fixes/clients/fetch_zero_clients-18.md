# clients-18, transactions-13: `FETCH 0` returns no row

Found by an independent tester (a model).

**Symptom.** `FETCH 0` and `MOVE 0` on a row gave no row and `MOVE 0`.

**Cause.** 0 was taken as a row count.

**Fix.** The portal returns the last row that it has fetched, from the batch that it holds anyway.

**Test.** `StatementOutcomeTest.fetchesTheCurrentRowAgain`.

**Cost.** None.

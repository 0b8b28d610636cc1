# batches-14: the 55000 of a later statement was reported for the first of its batch

Found by independent test, batches-14.

**Symptom.** A valid `INSERT` got the error of the next, which read an unpopulated materialized view.

**Cause.** A failed set was split only after errors of listed classes.

**Fix.** It is split after every error but a cancellation, a lock timeout, an unavailable node and an invalid transaction.

**Test.** `BatchOrderTest.reportsEachErrorForItsStatement`.

**Cost.** None.

# catalog-3: a rollback undid `setval` after `OWNED BY`

Found by independent test, catalog-3.

**Symptom.** The sequence went back. A regression of the fix of reports-7.

**Cause.** Any exclusive lock on the sequence counted as a change of its options.

**Fix.** The options are compared with the committed ones.

**Test.** `UnrelatedChangeTest.keepsSetvalAfterTheRollbackOfARename`.

**Cost.** None.

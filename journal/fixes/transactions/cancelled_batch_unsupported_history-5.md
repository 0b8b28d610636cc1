# history-5: a cancelled batch that repeated a key could fail with 0A000

Found by independent test, history-5.

**Symptom.** A `statement_timeout` gave "a write set whose statements change between its rounds is not supported" in 65 of 300 batches.

**Cause.** The binder of a set took the cancellation for an invalid statement, and the runner passed the resulting error on.

**Fix.** Both check for a cancellation first.

**Test.** `BatchOrderTest.reportsATimeoutInALaterRound`.

**Cost.** None.

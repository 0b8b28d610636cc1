# The truncation of an unrelated table fails a complete swap

Found by an independent tester (a model).

**Symptom.** A transaction reads `settings`. Another truncates it, and inserts into `events`. The first then copies and replaces `events`, and gets
40001, although its copy has every row. 1ab9eb4e commits it.

**Cause.** Since the fix of binder-1, any table may hold the rows of a source that another transaction has replaced, so each removed table must be
unchanged since that read.

**Fix.** Open; none was tried. A table that existed beside the source under its present name could be exempt. The check stays, because binder-1 lost a
write, and this error can be retried.

**Test.** `KnownIssueTest.failsASwapAfterTheTruncationOfAnotherTable`.

**Cost.** None.

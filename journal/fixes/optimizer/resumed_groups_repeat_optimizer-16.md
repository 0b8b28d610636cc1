# optimizer-16: A streamed query returned groups twice after an unread error

Found by independent test, optimizer-16.

**Symptom.** The second execution returned other representations of rows that the client already had.

**Cause.** That of [optimizer-15](ordered_aggregate_with_ties_optimizer-15.md). Also, a key or an extremum may be 1.0 in one execution and 1.00 in the next.

**Fix.** `UnreadErrors.isRepeatable` is false for both, so the query gets its error columns before its first row is sent.

**Test.** `RepeatableQueryTest`.

**Cost.** Such a query starts again once if it streams and has a division or cast below its result. An unread overflow after its first 4 MB is raised. Not measured.

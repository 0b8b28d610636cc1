# transactions-9, stress-11: dates outside their range are stored, or end a connection

Found by an independent tester (a model).

**Symptom.** `SET d = d + 30000` near the year 290,000 was stored, and every later read and backup failed with 22008. A query with such a folded
constant succeeded, and then its connection ended.

**Cause.** Small additions are not range-checked, and nothing checked a value before it was stored. The query log printed the plan after the reply,
outside any handler.

**Fix.** `TimeRanges` checks every written row, arrays included. A plan that cannot be printed is logged as such.

**Test.** `StatementOutcomeTest.refusesToStoreATimeOutsideItsRange` and `keepsTheConnectionIfAPlanCannotBePrinted`.

**Cost.** One comparison per written date or timestamp.

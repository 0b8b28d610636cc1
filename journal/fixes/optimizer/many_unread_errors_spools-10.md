# An inner condition that fails for many unread rows is slow

Found by an independent tester (a model).

**Symptom.** With `p.cost / p.weight > 9` in a range subquery, and 2 million rows of which a third fail and are never read, a query took 3.1 s.
1ab9eb4e takes 0.12 s.

**Cause.** Since the fix of connectors-2, the condition runs before the join with the keys. Each failing row threw up to four exceptions, each with a stack trace.

**Fix.** In part. These are single runs on three cores of a loaded machine, with 2 million rows of which half fail:

| Build | Seconds |
|---|---:|
| Before | 5.8 and more |
| Data errors (class 22) have no stack trace | 1.7 |
| The filter and the aggregate also catch each error only once | 0.9 |
| The same query with `nullif`, in which no row fails | 0.2 |

**Test.** `DataErrorStackTraceTest`.

**Cost.** A data error that is logged has no stack trace.

**What remains.** One or two exceptions for each failing row ([`KnownCaughtErrorsIssueTest`](../testing/deleted_known_issue_test_N69.md)). Joining with the keys first was not tried: every query without
an error would pay for that join.

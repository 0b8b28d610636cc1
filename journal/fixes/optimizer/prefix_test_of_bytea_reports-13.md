# reports-13: The rewrites of prefix tests failed on `bytea`

Found by independent test, reports-13.

**Symptom.** `LIKE` in a subquery and `position(...) = 1` raised 42883.

**Cause.** `PrefixTest` matched calls by name, and built functions of text.

**Fix.** It leaves the calls on `bytea` alone.

**Test.** `rare_values.slt`.

**Cost.** Not measured. No format changes.

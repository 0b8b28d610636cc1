# tally-4: two kinds of changed predicate kept their index trusted

Found by independent test, tally-4. The first is a regression of the fix of rollout-1.

**Symptom.** After the upgrade, an index of 0.3.0 gave 0 of 10 rows for `code ILIKE 'ab' /* padded */ ::char(4)`, and for `title ~ pattern` with `[[:upper:]]` in a column.

**Cause.** `PredicateVersions` counted a comment only beside a changed type, and no computed regular expression.

**Fix.** A comment also counts beside a pattern operator. So does any regular expression that is no plain literal, after `~`, `SIMILAR TO` or in a `regexp_` function. A computed pattern of `substring` is not recognized.

**Test.** `ChangedPredicatesTest.recognizesAChangedOperation`. The tester's script, which failed before, passes; the new cases were not run without the fix.

**Cost.** Such indexes must be created again, also where their collation makes no difference.

# ordering-3: a partial index of a development build kept the old collation of `CASE`

Found by independent test, ordering-3. No release has this bug.

**Symptom.** An index that a development build of 0.3.1 had created, with `COLLATE "C"` on a branch of `CASE`, lacked rows after the fix of evaluation-2.

**Cause.** That build wrote the current predicate version with the old meaning.

**Not fixed,** because no released format has that version. An index of 0.3.0 with such a predicate is recognized and ignored (`ChangedPredicatesTest`); the tester confirmed that upgrade. Create the index again on a cluster of a development build.

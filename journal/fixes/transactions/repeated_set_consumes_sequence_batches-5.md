# batches-5: a failed write set ran again with new sequence values

Found by independent test, batches-5.

**Symptom.** With three values left, the first of five inserts got 2200H, not the fourth. A duplicate key could disappear.

**Cause.** Each smaller attempt called `nextval` again.

**Fix.** An abandoned attempt returns its values to the session, and restores `currval` and `lastval`. The next calls get those values. The values that remain after the error are a gap.

**Test.** `BatchOrderTest.reportsEachErrorForItsStatement`.

**Cost.** One record for each value during an attempt. Not measured.

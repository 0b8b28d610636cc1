# optimizer-7: `extract(year FROM ...)` passed the barrier of a policy

Found by independent test, optimizer-7.

**Symptom.** A role read a hidden value bit by bit, from whether a query raised `0A000`.

**Cause.** The function was marked as unable to fail, but `numeric` has no value for the year of an infinite time.

**Fix.** It is marked as failing for the five fields that grow with time. A comparison of the year with a constant still becomes a range.

**Test.** `RandomHiddenRowTest`.

**Cost.** Other conditions on these fields are evaluated above the scan. Not measured.

# A range average with two `<>` and an inner condition with arithmetic compared all pairs

Found by an independent tester (a model).

**Symptom.** With `p.id <> s.id AND p.carrier <> s.carrier AND p.weight * 2 > 9`, a 30-day average exceeded 5 s at 300,000 rows. 1ab9eb4e takes under
0.5 s.

**Cause.** The fix of connectors-2 added a `min` of the deferred error. It is not invertible, so each `<>` needed a range of its own, and a range join has
at most two.

**Fix.** If only sums have a bounded plan, `ErrorDeferral` counts the errors. A count has no message, so a second subquery takes the `min` over the key alone.

**Test.** `DocumentedBoundsTest` and `unreached_errors.slt`.

**Cost.** One more scan: on 900,000 rows and three cores, 1.7 s against 1.5 s with `p.weight > 4`. If the rows of one key fail with different errors, the
reported one may be that of a row outside the range. Whether the statement fails is exact.

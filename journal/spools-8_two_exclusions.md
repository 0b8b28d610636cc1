# A range average with two `<>` and an inner condition with arithmetic compares all pairs

Found by an independent tester (a model).

**Symptom.** With `p.id <> s.id AND p.carrier <> s.carrier AND p.weight * 2 > 9`, a 30-day average exceeds 5 s at 300,000 rows. 1ab9eb4e takes under
0.5 s.

**Cause.** By reading: the fix of connectors-2 adds a `min` of the deferred error. It is not invertible, so each `<>` becomes a range instead of a
subtraction.

**Fix.** Open. Counting the errors instead should work, and has not been tried. The fix of connectors-2 stays, because its query is simpler and more
common.

**Test.** `known-issues/spools-8_two_exclusions_with_inner_condition.slt`.

**Cost.** None.

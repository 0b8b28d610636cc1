# A comparison with a correlated `max` of `numeric(19,4)` failed with XX000

Found by an independent tester (a model).

**Symptom.** `budget >= (SELECT max(amount) ...)` failed for an integer `budget`, as did other pairs of a narrow and a wide numeric type.

**Cause.** The rewrite rounds the aggregate to the narrow type in a `CASE`. Its limits were unbounded numerics, and the rounded branch had a type that
is stored as a long.

**Fix.** That branch is cast to the limits' type. A reading of eight other rewrites that build a `CASE` found no second case.

**Test.** `sqllogic/numeric_thresholds.slt`.

**Cost.** One cast for each key.

# A run of `UNION` skipped the types of its first operands

Found by an independent tester (a model).

**Symptom.** `SELECT 0.1 UNION ALL SELECT 1::real UNION ALL SELECT 1::float8` returned 0.1, where PostgreSQL returns 0.10000000149011612. A literal
before a `date` and a `timestamp` kept its time of day.

**Cause.** All operands were converted at once to the common type of the run. PostgreSQL resolves them in pairs from the left.

**Fix.** The first operands pass through their own common type where that can change a value. Other steps are left out, so `NULL UNION NULL UNION 1`
is still answered.

**Test.** `union_runs.slt`; six of its ten queries failed before.

**Cost.** One more cast for such operands.

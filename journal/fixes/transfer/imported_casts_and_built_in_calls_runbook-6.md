# runbook-6: an imported view changed its meaning beside a user's cast or overload

Found by independent test, runbook-6.

**Symptom.** It used the built-in conversion instead of the user's cast, or the user's overload instead of the built-in function.

**Cause.** An omitted cast had no dependents. A dump is written for an empty search path, but was run with `public`.

**Fix.** A definition that converts anything but a literal to the target type of an omitted cast is left out, and the cast makes the exit status 3. Calls bind [as in a restore](built_in_call_takes_overload_runbook-1.md).
A user's operator still changes `NULLIF` and its relatives, which no dump can express.

**Test.** `ImportedMeaningTest.keepsTheBuiltInCallsAndOmitsTheUsersOfACast`.

**Cost.** A cast to `text` leaves out views that do not use it.

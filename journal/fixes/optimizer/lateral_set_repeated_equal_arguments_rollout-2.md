# rollout-2: a lateral set-returning function ran again for equal arguments

Found by independent test, rollout-2.

**Symptom.** `FROM contracts, generate_series(1, n)` over 200,000 rows with 5 distinct `n` passed a timeout of 20 s. Release 0.3.0 took 0.6 s.

**Cause.** The fix of values-9 evaluated every inner lateral function on the outer rows, so that a wide argument is no join key.

**Fix.** `LateralExpansion` leaves the plan over distinct arguments if all outer columns that the subquery reads are narrow: numbers, times, UUIDs, and strings declared with at most 256 characters.

**Test.** `LateralArgumentTest`.

**Cost.** Equal values of `text`, JSON and arrays are still evaluated for each row, even if they are short.

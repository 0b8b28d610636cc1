# templates-3: a date after 294000 failed comparisons with timestamps

Found by an independent tester (a model), in the fix of [K19](range_of_dates_K19.md). Earlier builds refused such a date at input.

**Cause.** A mixed comparison cast the date to a timestamp, which raised 22008. PostgreSQL orders it after all finite timestamps. `isfinite` had no overload for `date`.

**Fix.** The cast of a comparison (`CastMode.COMPARISON`) maps a late date to a value between the last timestamp and `infinity`. It stays a `Cast`, so range joins and
pruning still recognize it. Two late dates become equal, so a bound that a range join converts is still checked, and the strict plan resolves its error. `isfinite` and `date` accept a date.

**Test.** `calendar_limits.slt`. **Cost.** The encoding of a cast in a plan changes; no plan is stored.

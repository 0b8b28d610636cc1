# templates-2: `CASE` did not guard date arithmetic at the ends of the calendar

Found by an independent tester (a model), in the fix of [K19](../sql/range_of_dates_K19.md).

**Symptom.** With a row `4714-11-24 BC`, `CASE WHEN d > '1900-01-01' THEN d - 30 END` raised 22008, where PostgreSQL and 1ab9eb4e answer. So did a guarded cast of a date
after 294000. A filter also failed on the earlier version of an updated row, and planning on a sampled row.

**Cause.** These operations had become range-checked, but still counted as unable to fail, so they ran on all rows.

**Fix.** Evaluators and scans ask `ExpressionFailures.needsGuard`, which includes them. The optimizer still moves them: as failing expressions they would allow no range join or
pruning on `d - 30`. If one fails, the strict plan marks them all with `may_fail`.

The first version missed the `FILTER` of a window aggregate and of an aggregate's sort key (bounds-2, found by another such tester).

**Test.** `calendar_limits.slt`. `GoldenPlanTest` shows unchanged plans.

**Cost.** A `CASE` with such a branch gathers its rows. A scan evaluates such a conjunct last and not on key summaries, unless it became a range of its column. A real overflow
runs the statement twice.

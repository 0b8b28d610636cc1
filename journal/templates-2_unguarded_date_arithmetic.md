# templates-2: `CASE` does not guard date arithmetic at the ends of the calendar

Open. Found by an independent tester (a model), in the fix of [K19](K19_range_of_dates.md).

With a row `4714-11-24 BC`, `CASE WHEN d > '1900-01-01' THEN d - 30 END` raises 22008, where PostgreSQL and 1ab9eb4e answer. So does a guarded cast of a date
after 294000. These operations are now range-checked, but still count as unable to fail, so they run on all rows.

The fix stays, because the unchecked sums gave wrong rows. Not tried yet: marking them as failing, which must keep range joins and pruning on `d - 30`.
`known-issues/templates-2_unguarded_date_arithmetic.slt` shows it.

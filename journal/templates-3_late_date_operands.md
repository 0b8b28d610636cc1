# templates-3: a date after 294000 fails comparisons with timestamps

Open. Found by an independent tester (a model), in the fix of [K19](K19_range_of_dates.md). Earlier builds refused such a date at input.

A mixed comparison casts the date to a timestamp, which raises 22008. PostgreSQL orders it after all finite timestamps. `isfinite` has no overload for `date`,
and fails alike. No fix was tried yet. `known-issues/templates-3_late_date_operands.slt` shows it.

# A window evaluated a volatile `FILTER` twice

Found by an independent tester (a model).

**Symptom.** `count(day + 1) FILTER (WHERE random() < 0.5) OVER ()` counted a quarter of the rows.

**Cause.** The guard of an argument that can fail was a copy of the filter. The fix of bounds-2 had extended that from division to date arithmetic.

**Fix.** The guard and the call share one evaluation.

**Test.** `sqllogic/volatile_window_filter.slt`.

**Cost.** None.

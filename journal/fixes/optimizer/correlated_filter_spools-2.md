# Date arithmetic beside a correlated `FILTER` compared all pairs

Found by an independent tester (a model), as spools-2 and, for a grouped range join, spools-7.

**Symptom.** `max(p.day + 30) FILTER (WHERE p.id < s.id)` exceeded 3 s at 200,000 rows, where 1ab9eb4e took 0.2 s.

**Cause.** The fix of bounds-2 guarded the argument by the filter, so the argument read outer columns.

**Fix.** An aggregate without an order again leaves that guard to the strict plan.

**Test.** `CorrelatedFilterTest`.

**Cost.** None.

# access-1: a subscription called another role's function as the superuser

Found by independent test, access-1.

**Symptom.** An overload `public.enum_range(status)` ran when the source added a label.

**Cause.** `EnumWriter` read the labels by a query with an unqualified function.

**Fix.** It reads them from the catalog. The subscriber's statements now name no function.

**Test.** `SourceChangeTest.keepsLabelsOfOtherTablesAndCallsNoOverload`.

**Cost.** None.

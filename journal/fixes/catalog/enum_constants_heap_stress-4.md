# stress-4: Many constants of an enum exhausted the heap

Found by independent test, stress-4.

**Symptom.** An `IN` list of 4,000 labels failed with a real `OutOfMemoryError`.

**Cause.** The keys of the plan cache and the fingerprints of the result cache had the labels once for each constant.

**Fix.** That of [stress-1](enum_columns_heap_stress-1.md): an encoding has each enum once.

**Test.** `ExtremeInputTest.acceptsManyColumnsAndConstantsOfLargeEnum`.

**Cost.** None known.

# stress-1: Columns of a large enum exhausted the heap of all nodes

Found by independent test, stress-1.

**Symptom.** 85 empty tables with 10 columns of an enum of 5,000 labels ended the nodes, also after a restart.

**Cause.** Each decoded column had its own labels, and each encoding repeated them.

**Fix.** Equal enums share their lists in the heap, also when they are read from an old file. An encoding has each enum once. See [the decision](../../decisions/catalog/enum_references.md).

**Test.** `EnumEncodingTest`, `ExtremeInputTest.acceptsManyColumnsAndConstantsOfLargeEnum`.

**Cost.** No new format. Speed not measured.

# assumptions-6: a box default was cut at its first comma

Found by independent test, assumptions-6.

**Symptom.** The older rows had `(1` in an added column.

**Cause.** `attmissingval` was parsed as `text[]`, but `box` has another delimiter.

**Fix.** `array_to_string` prints the element.

**Test.** `SourceChangeTest.followsChange`, "a new column has a box as its default".

**Cost.** None.

# catalog-4: a type change rounded a default to the old scale

Found by independent test, catalog-4.

**Symptom.** `DEFAULT '1.005'` became 1.0100. A regression of the fix of design-15.

**Cause.** The cast that keeps a literal's type had the column's modifiers.

**Fix.** It has none.

**Test.** `UnrelatedChangeTest.keepsTheDigitsOfADefault`.

**Cost.** None.

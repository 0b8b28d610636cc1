# subscriptions-17: a NOT NULL constraint that is NOT VALID failed the copy

Found by independent test, subscriptions-17.

**Symptom.** On PostgreSQL 18, the older NULLs violated the created table's constraint.

**Cause.** `attnotnull` is also set for such a constraint.

**Fix.** The column counts as nullable until the constraint is validated.

**Test.** `SourceSettingsTest.copiesNullsBelowInvalidConstraint`.

**Cost.** None.

# design-19: a transaction that copied a table by REFRESH and then truncated it lost a concurrent insert

Found by independent test, design-19.

**Symptom.** The row was in neither relation.

**Cause.** A `default` branch recorded no read for `REFRESH`.

**Fix.** Each statement that stores rows records what it reads, as [`StatementEffects`](../../decisions/catalog/statement_effects.md) tells. `EXPLAIN ANALYZE` still records nothing, since it passes on no row.

**Test.** `CascadeEffectTest.keepsASourceThatHasChangedSinceARefresh`.

**Cost.** None.

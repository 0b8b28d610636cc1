# design-11: DROP OWNED ... CASCADE dropped a column of a subscribed table

Found by independent test, design-11.

**Symptom.** The subscription stopped with an internal error.

**Cause.** `DROP OWNED` binds its own drop, which passed no guard.

**Fix.** That drop passes the guards and takes the locks of any other: [`StatementEffects`](../../decisions/catalog/statement_effects.md).

**Test.** `DropOwnedGuardTest`; `CascadeEffectTest.locksTheTablesThatACascadeAlters` for its locks.

**Cost.** None.

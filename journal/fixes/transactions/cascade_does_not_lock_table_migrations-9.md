# migrations-9: CASCADE did not lock the tables whose defaults, policies or foreign keys it removed

Found by independent test, migrations-9.

**Symptom.** A migration that reloaded such a table lost a concurrent insert.

**Cause.** The locks covered only the users of types and functions. The catalog changed further tables when it applied the drop.

**Fix.** The locks come from [`StatementEffects`](../../decisions/catalog/statement_effects.md).

**Test.** `CascadeEffectTest.locksTheTablesThatACascadeAlters`.

**Cost.** Writers of those tables wait, as in PostgreSQL.

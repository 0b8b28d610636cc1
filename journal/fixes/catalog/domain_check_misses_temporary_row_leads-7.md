# leads-7: ALTER DOMAIN ... ADD CHECK ignored the temporary tables of other sessions

Found by independent test, leads-7.

**Symptom.** Such a table kept or committed a violating row.

**Cause.** The list of tables to validate came from a catalog that hides them.

**Fix.** It comes from the domain's dependents, and such a table raises 0A000, as in PostgreSQL.

**Test.** `CascadeEffectTest.leavesTheTemporaryTableOfAnotherSessionIntact`.

**Cost.** None.

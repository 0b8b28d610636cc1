# design-6: another session's DROP DOMAIN ... CASCADE shifted the columns of a temporary table

Found by independent test, design-6.

**Symptom.** The table showed the values of the dropped column, or no rows.

**Cause.** Its rows were in the memory of its session, which the statement cannot reach.

**Fix.** The statement raises 0A000 before it changes anything. Projecting those rows at the next read was rejected: a rewrite also changes the table id, and no lock excludes the owner's writes.

**Test.** `CascadeEffectTest.leavesTheTemporaryTableOfAnotherSessionIntact`.

**Cost.** Unlike in PostgreSQL, the drop must be repeated after that table is gone. That includes tables that are too large for memory.

# catalog-8: DROP COLUMN ... CASCADE of a serial column always raised 40001

Found by independent test, catalog-8.

**Symptom.** The statement failed on each retry if another default of the table called `nextval` for the column's sequence. So did `DROP DOMAIN ... CASCADE` for a column that owns a sequence.

**Cause.** The new definition of the table kept that default, so the statement required the sequence that it had just dropped.

**Fix.** `AlterTableBinder` removes those defaults from its draft.

**Test.** `DroppedColumnSequenceTest`.

**Cost.** None known.

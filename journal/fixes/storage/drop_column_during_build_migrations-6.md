# migrations-6: DROP COLUMN during CREATE INDEX left missing or repeated rows

Found by independent test, migrations-6.

**Symptom.** The ready index had 1,415,000 of 1,500,000 rows. Other builds failed with XX000.

**Cause.** A step built its range filter from an older definition than it scanned with, so the ordinal named the next column. The plan of the units was committed without a check of the definition that its ordinal came from.

**Fix.** As for [history-2](late_build_step_history-2.md). The plan of the units also reads one catalog, and its commit requires that definition of the table.

**Test.** `BuildBesideDropColumnTest`.

**Cost.** As for history-2.

# design-18: DROP SEQUENCE ... CASCADE always gave 40001 if a table used the sequence in two ways

Found by independent test, design-18.

**Symptom.** The statement could never succeed. `DROP SCHEMA` failed alike.

**Cause.** The table's alteration was bound before the catalog removed a default or policy of the same table.

**Fix.** The alteration also drops those parts, and is applied to the table's current state.

**Test.** `DefinitionMeaningTest.dropsSeveralPartsOfOneTable`.

**Cost.** None.

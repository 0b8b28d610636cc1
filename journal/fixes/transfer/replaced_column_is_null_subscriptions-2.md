# subscriptions-2: a replaced and renamed column was NULL for good

Found by independent test, subscriptions-2.

**Symptom.** `DROP COLUMN weight, ADD COLUMN weight`, an update and a rename between two catalog reads left NULL in every row.

**Cause.** The Relation message had the previous names and types, but described a third definition. Its values went to the column that was then dropped.

**Fix.** If columns were only added or only dropped, the number of fields identifies them. Both at once copy the table. A partition's fields have only names, so any two changed columns copy it.

**Test.** `SourceChangeTest.followsChange`, "a replaced column is renamed".

**Cost.** More copies.

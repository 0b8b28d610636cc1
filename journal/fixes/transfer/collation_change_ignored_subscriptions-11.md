# subscriptions-11: a change of a column's collation was ignored

Found by independent test, subscriptions-11.

**Symptom.** `ILIKE` kept the answers of the old collation. An existing local column with the other collation was accepted.

**Cause.** `isAtLeast` compares types without their collations.

**Fix.** Both the change and the check of an existing table compare the collation.

**Test.** `SourceChangeTest.followsChange`, "a column gets a collation", and `refusesExistingColumnWithOtherCollation`.

**Cost.** An existing table with another collation is refused, unless `text_columns` names the column.

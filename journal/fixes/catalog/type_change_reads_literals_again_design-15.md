# design-15: ALTER COLUMN TYPE read the literals of defaults and checks as values of the new type

Found by independent test, design-15.

**Symptom.** An integer's `DEFAULT '007'` became the text `007`.

**Cause.** The stored text has untyped literals.

**Fix.** `TypeChangeRewriter` first gives each literal the cast to its old type, unless that is text.

**Test.** `DefinitionMeaningTest.keepsTheTypesOfLiterals`.

**Cost.** As in PostgreSQL, a check or default that has no meaning with the old literals now fails the change.

# design-20: ADD COLUMN ... DEFAULT did not find a user's function

Found by independent test, design-20.

**Symptom.** It gave 42883, or filled the old rows from a built-in function. `LIKE` and `ALTER COLUMN TYPE` switched to a later overload.

**Cause.** A written text was bound as a stored one, and the reverse.

**Fix.** `ADD COLUMN` binds the normalized default. The other two qualify the built-in calls of the stored text first.

**Test.** `DefinitionMeaningTest.keepsTheFunctionsOfCalls`.

**Cost.** None.

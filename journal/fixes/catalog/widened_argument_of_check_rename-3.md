# rename-3: widening a column was refused if its check called an overloaded function

Found by independent test, rename-3.

**Symptom.** `ALTER COLUMN TYPE bigint` raised 42883, with a stored id in the message.

**Cause.** A widening kept the stored text, whose call has the id of the narrower overload.

**Fix.** A condition that calls a function by id is resolved again if the type of any of its columns changes.

**Test.** `StoredTextTest.resolvesTheCallsOfACheckForAWiderColumn`.

**Cost.** One more binding of such a check; not measured.

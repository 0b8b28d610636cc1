# Two leads: Describe resolves a schema change, and the parameter `'now'` is the wall clock

Found by an independent tester (a model).

**Symptom.** With pgjdbc's `prepareThreshold=-1`, dropping and adding a column in one string failed with 42701. A typed parameter `'now'` differed
from `now()`.

**Cause.** Describe bound every statement, and parameters were read with the current time.

**Fix.** Describe binds a schema change only to infer parameter types. Parameters are read with the start of the open transaction.

**Test.** `StatementOutcomeTest.describesASchemaChangeWithoutResolvingItsNames` and `readsTheParameterNowAsTheStartOfTheTransaction`.

**Cost.** None.

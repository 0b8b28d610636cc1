# design-13: a reused plan called a user's function in place of a built-in one

Found by independent test, design-13.

**Symptom.** From its second execution, `version()` called `public.version()`.

**Cause.** Binding without a session hid the functions that need one, so overload resolution found only the user's.

**Fix.** `SystemFunctions.findSessionlessFunction` raises an error for those names, and the statement is bound in its session.

**Test.** `SessionInputTest.returnsTheSameValueInEachExecution`.

**Cost.** None.
